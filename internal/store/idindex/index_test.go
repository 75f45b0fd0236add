package idindex

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/order"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

type memRows map[string]string

func (m memRows) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var keys []string
		for key := range m {
			if key >= string(from) && key < string(to) {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			if !yield([]byte(key), []byte(m[key])) {
				return
			}
		}
	}
}

func (m memRows) Replace(key, old, value []byte) {
	if m[string(key)] != string(old) {
		panic("a row is not what it was known to be")
	}
	delete(m, string(key))
	if value != nil {
		m[string(key)] = string(value)
	}
}

// medium has several shards, merges that overlap, and blocks of the real size.
const medium Shape = 100

func init() {
	shapes[medium] = &sizes{shardBits: 3, stepKeys: 128, lag: 4, baseLevel: 3, rowKeys: 16, blockBytes: 1024, stripeBlocks: 32, parityBlocks: 4}
}

// A rig adds key number i with page i+1.
type rig struct {
	testing.TB
	*Index
	rows    memRows
	rebuilt atomic.Int64
}

func nthKey(i uint64) Key {
	var id order.ID
	binary.BigEndian.PutUint64(id[:], i)
	return (&Salt{}).Key(1, id, 0)
}

func tryOpen(t testing.TB, fs vfs.FS, rows memRows, shape Shape) (r *rig, err error) {
	r = &rig{TB: t, rows: maps.Clone(rows)}
	r.Index, err = Open(Config{FS: fs, Dir: "/", Rows: r.rows, Shape: shape, Damaged: func(Damage) { r.rebuilt.Add(1) }})
	if err == nil {
		t.Cleanup(r.Close)
	}
	return r, err
}

func open(t testing.TB, fs vfs.FS, rows memRows, shape Shape) *rig {
	return must(tryOpen(t, fs, rows, shape))
}

func (r *rig) growTo(keys uint64) *rig {
	if r.Len() == 0 && keys > 0 {
		r.Begin(Salt{})
	}
	for r.Len() < keys {
		must(0, r.Add(nthKey(r.Len()), Page(r.Len()+1)))
	}
	r.Save()
	return r
}

func (r *rig) removeRetired() {
	for _, name := range r.Retired() {
		must(0, r.FS.Remove(r.path(name)))
	}
}

// settle waits for every merge.
func (r *rig) settle() {
	for _, m := range r.merging {
		if m != nil {
			<-m.done
		}
	}
}

// verify asks for every key that was added, and as many that were not.
func (r *rig) verify() error {
	for i := range 2 * r.Len() {
		want := Page(i + 1)
		if i >= r.Len() {
			want = 0
		}
		got, err := r.Find(nthKey(i))
		if err != nil {
			return err
		}
		if got != want {
			r.Fatalf("with %d keys, key %d is on page %d", r.Len(), i, got)
		}
	}
	return nil
}

func TestRestartsAndCommitsChangeNeitherAnswersNorRows(t *testing.T) {
	for shape, keys := range map[Shape]uint64{Tiny: 700, medium: 30_000} {
		fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(uint64(shape), 0))
		r := open(t, fs, memRows{}, shape)
		for r.Len() < keys {
			r.growTo(min(keys, r.Len()+random.Uint64N(keys/20))).removeRetired()
			if random.IntN(2) == 0 {
				before := r
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				r = open(t, fs, r.rows, shape)
				before.Close()
			}
			must(0, r.verify())
		}
		if steady := open(t, vfs.NewMem(), memRows{}, shape).growTo(keys); !maps.Equal(r.rows, steady.rows) {
			t.Errorf("with shape %d, two replicas have different rows", shape)
		}
	}
}

func TestPowerCutBeforeAnyWriteLosesNoCommittedKey(t *testing.T) {
	type crash struct {
		fs   vfs.FS
		rows memRows
	}
	var mu sync.Mutex
	var crashes []crash
	committed := memRows{}
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	r := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			torn := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			crashes = append(crashes, crash{memory.CrashClone(torn), committed})
		}
		return nil
	})), committed, Tiny)
	const keys = 300
	for r.Len() < keys {
		r.growTo(r.Len() + 5)
		mu.Lock()
		committed = maps.Clone(r.rows)
		mu.Unlock()
		r.removeRetired()
	}
	r.Close()
	if len(crashes) < 100 {
		t.Fatalf("only %d crashes", len(crashes))
	}
	for _, crash := range crashes {
		after := open(t, crash.fs, crash.rows, Tiny)
		must(0, after.verify())
		if after.growTo(keys); !maps.Equal(after.rows, r.rows) {
			t.Fatal("a replica that crashed has different rows")
		}
		after.settle()
		after.removeRetired()
		if names, runs := must(crash.fs.List("/")), len(slices.Collect(after.current.runs)); len(names) != runs+1 {
			t.Fatalf("%d runs and one merge have the files %q", runs, names)
		}
	}
}

func TestKeysThatCrowdOneBlockAreAllFoundInFewReads(t *testing.T) {
	for _, first := range []byte{0x00, 0x40, 0x7f, 0xff} {
		fs := newCounted(vfs.NewMem())
		r := open(t, fs, memRows{}, Tiny)
		r.Begin(Salt{})
		crowded := func(i int) Key { return Key{first, first, first, first, 10: byte(i >> 8), 11: byte(i)} }
		for i := 0; i < 2000; i += 2 {
			must(0, r.Add(crowded(i), Page(i+1)))
		}
		r.settle()
		for i := range 2000 {
			fs.reads.Store(0)
			if page := must(r.Find(crowded(i))); page != Page((i+1)*(1-i%2)) {
				t.Fatalf("key %d near %#x is on page %d", i, first, page)
			}
			if reads := fs.reads.Load(); reads > 40 {
				t.Fatalf("key %d near %#x takes %d reads", i, first, reads)
			}
		}
	}
}

func spoil(fs vfs.FS, name string, offset int64) {
	file := must(fs.OpenReadWrite("/"+name, vfs.WriteCategoryUnspecified))
	defer file.Close()
	var b [1]byte
	must(file.ReadAt(b[:], offset))
	b[0] ^= 4
	must(file.WriteAt(b[:], offset))
}

func TestAnyOneBadSectorIsRebuiltAndTwoGiveNoWrongAnswer(t *testing.T) {
	sound := vfs.NewCrashableMem()
	r := open(t, sound, memRows{}, Tiny).growTo(190)
	r.settle()
	want := open(t, vfs.NewMem(), memRows{}, Tiny).growTo(400)
	block, sector := int64(r.sizes.blockBytes), int64(r.sizes.parityBytes())
	for file := range r.current.Files {
		for at := int64(0); at < file.BodyBytes(); at += block {
			fs := sound.CrashClone(vfs.CrashCloneCfg{})
			for lost := at; lost < min(at+sector, file.BodyBytes()); lost += block {
				spoil(fs, file.Name, lost+at/block%block)
			}
			if at+sector < file.BodyBytes() {
				worse := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
				spoil(worse, file.Name, at+sector+(at/block+1)%block)
				after, err := tryOpen(t, worse, r.rows, Tiny)
				if err == nil {
					err = after.verify()
				}
				if err != nil && !errors.Is(err, chunked.ErrDamaged) {
					t.Fatalf("with two bad sectors in %s: %v", file.Name, err)
				}
			}
			after := open(t, fs, r.rows, Tiny)
			must(0, after.verify())
			if at == 0 && after.rebuilt.Load() == 0 {
				t.Errorf("nobody was told of the damage to %s", file.Name)
			}
			if after.growTo(400); !maps.Equal(after.rows, want.rows) {
				t.Fatalf("a bad sector at byte %d of %s spread", at, file.Name)
			}
		}
	}
}

// A counted file system counts reads and new files.
type counted struct {
	vfs.FS
	reads, creations atomic.Int64
}

func newCounted(fs vfs.FS) *counted {
	c := &counted{}
	c.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileReadAt:
			c.reads.Add(1)
		case errorfs.OpCreate:
			c.creations.Add(1)
		}
		return nil
	}))
	return c
}

func TestNothingButTheBaseGrowsWithAge(t *testing.T) {
	fs := newCounted(vfs.NewMem())
	r := open(t, fs, memRows{}, medium)
	round := r.sizes.stepKeys * r.sizes.shards()
	for _, keys := range []uint64{20_000, 60_000, 180_000} {
		r.growTo(keys).settle()
		r.removeRetired()
		r.Close()
		fs.reads.Store(0)
		fs.creations.Store(0)
		r = open(t, fs, r.rows, medium)
		r.settle()
		runs := int64(len(slices.Collect(r.current.runs)))
		if reads := fs.reads.Swap(0); runs > 4*8 || reads > runs+3*4 || fs.creations.Load() > 0 {
			t.Errorf("with %d keys a start opens %d runs, reads %d times and makes %d files", keys, runs, reads, fs.creations.Load())
		}
		if rows := uint64(len(r.rows)); rows > 2*round/r.sizes.rowKeys {
			t.Errorf("with %d keys there are %d rows", keys, rows)
		}
		for i := range uint64(10_000) {
			must(r.Find(nthKey(keys + i)))
		}
		if reads := fs.reads.Load(); reads > 11_500 {
			t.Errorf("with %d keys, 10,000 new ones take %d reads", keys, reads)
		}
	}
}

func TestExpectedKeysAreReadOnceAndNeverStale(t *testing.T) {
	fs := newCounted(vfs.NewMem())
	r := open(t, fs, memRows{}, Tiny).growTo(300)
	r.settle()
	var keys []Key
	for i := range uint64(400) {
		keys = append(keys, nthKey(i))
	}
	must(0, r.Expect(keys))
	fs.reads.Store(0)
	for _, key := range keys {
		must(r.Find(key))
	}
	if reads := fs.reads.Load(); reads > 0 {
		t.Errorf("they were read again, %d times", reads)
	}
	must(0, r.growTo(400).verify())
}

func TestExpectGivesTheSameAnswersOnARealDisk(t *testing.T) {
	r := &rig{TB: t}
	r.Index = must(Open(Config{FS: vfs.Default, Dir: t.TempDir(), Rows: memRows{}, Shape: medium}))
	defer r.Close()
	r.growTo(3000)
	var keys []Key
	for i := range 2 * r.Len() {
		keys = append(keys, nthKey(i))
	}
	must(0, r.Expect(keys))
	must(0, r.verify())
}

func TestAMergeThatFailedIsTriedAgainWhenItFallsDue(t *testing.T) {
	var full atomic.Bool
	r := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})), memRows{}, Tiny).growTo(100)
	r.settle()
	full.Store(true)
	r.growTo(100 + r.sizes.stepKeys).settle()
	full.Store(false)
	if r.growTo(200); !maps.Equal(r.rows, open(t, vfs.NewMem(), memRows{}, Tiny).growTo(200).rows) {
		t.Error("the rows differ from a sound replica's")
	}
}

func TestAPinnedVersionOutlivesItsFiles(t *testing.T) {
	r := open(t, vfs.NewMem(), memRows{}, Tiny).growTo(200)
	pinned := r.Pin()
	defer pinned.Release()
	r.growTo(600).removeRetired()
	r.Close()
	if page := must(pinned.Find(nthKey(7))); page != 8 {
		t.Errorf("the key is on page %d", page)
	}
	for file, bytes := range pinned.Files {
		must(0, file.Check(io.NewSectionReader(bytes, 0, file.Size)))
	}
}
