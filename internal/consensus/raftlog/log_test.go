package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func options(fs vfs.FS, nonce uint64) Options {
	return Options{FS: fs, Dir: "/log", Nonce: nonce, SegmentBytes: 16 << 10, KeepBytes: 24 << 10}
}

func entry(index, term uint64, data string) *pb.Entry {
	return &pb.Entry{Index: &index, Term: &term, Data: []byte(data)}
}

// A model is what a log should hold: entries[i] has index i+1, and is empty if a
// reset skipped it.
type model struct {
	state   State
	entries []string
	durable uint64
}

func describe(e *pb.Entry) string { return fmt.Sprint(e.GetIndex(), e.GetTerm(), string(e.Data)) }

func (m model) next(random *rand.Rand) (model, *Write) {
	m.state.Term++
	m.durable += random.Uint64N(uint64(len(m.entries)) - m.durable + 1)
	w := &Write{State: m.state, Durable: m.durable, Wanted: math.MaxUint64}
	m.entries = slices.Clone(m.entries)
	count := random.IntN(4)
	switch choice := random.IntN(40); {
	case choice == 0:
		m.durable = random.Uint64N(uint64(len(m.entries)) + 9)
		m.entries, w.Reset = make([]string, m.durable), &Point{m.durable, 1}
	case choice < 8 && count > 0:
		m.entries = m.entries[:m.durable+random.Uint64N(uint64(len(m.entries))-m.durable+1)]
	}
	for range count {
		e := entry(uint64(len(m.entries)+1), m.state.Term, strings.Repeat("x", random.IntN(3000)))
		m.entries, w.Entries = append(m.entries, describe(e)), append(w.Entries, e)
	}
	return m, w
}

func (m model) matches(l *Log) bool {
	first, _ := l.FirstIndex()
	last, _ := l.LastIndex()
	entries, err := l.Entries(first, last+1, math.MaxUint64)
	return err == nil && !l.Damaged() && l.State() == m.state && first <= m.durable+1 && last == uint64(len(m.entries)) &&
		slices.EqualFunc(entries, m.entries[first-1:], func(e *pb.Entry, want string) bool { return describe(e) == want })
}

func TestAPowerCutAtAnyStepKeepsEveryWriteWholeOrNotAtAll(t *testing.T) {
	for seed := range uint64(30) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var before, after model
		for boot := range 30 {
			fuse := random.IntN(150)
			l, err := Open(options(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if fuse--; fuse < 0 {
					return errorfs.ErrInjected
				}
				return nil
			})), random.Uint64()))
			if err == nil {
				fuse += 1000
				if after.matches(l) {
					before = after
				} else if !before.matches(l) {
					t.Fatalf("seed %d, boot %d: the log is neither as before nor as after its last write", seed, boot)
				}
				fuse = random.IntN(150)
			}
			for err == nil {
				var w *Write
				after, w = before.next(random)
				if err = l.Write(w); err == nil {
					before, err = after, l.Tidy()
				}
			}
			if !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
	}
}

func TestTheLogsFilesStayBounded(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(options(fs, 1))
	check(t, err)
	for i := range uint64(2000) {
		check(t, l.Write(&Write{Entries: []*pb.Entry{entry(i+1, 1, strings.Repeat("x", 1000))}, Durable: i}))
		check(t, l.Tidy())
	}
	// Nobody gave up wanting the first entry, so the larger bound applies.
	if names, _ := fs.List("/log"); len(names) > wantedFactor*24/16+5 || len(names) < wantedFactor {
		t.Fatalf("there are %d files", len(names))
	}
}

// written returns the one segment of a log with entries "one" to "three".
func written(t testing.TB) []byte {
	fs := vfs.NewMem()
	l, err := Open(options(fs, 1))
	check(t, err)
	for i, data := range []string{"one", "two", "three"} {
		check(t, l.Write(&Write{Entries: []*pb.Entry{entry(uint64(i+1), 1, data)}}))
	}
	file, err := fs.Open(l.path(1))
	check(t, err)
	contents, err := io.ReadAll(file)
	check(t, err)
	return contents
}

func put(t testing.TB, fs vfs.FS, contents []byte) {
	check(t, fs.MkdirAll("/log", 0o700))
	file, err := fs.Create("/log/0000000001.log", vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.WriteAt(contents, 0)
	check(t, errors.Join(err, file.Close()))
}

func openOn(t testing.TB, contents []byte) (*Log, error) {
	fs := vfs.NewMem()
	put(t, fs, contents)
	return Open(options(fs, 2))
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	sound := written(t)
	lastRecord := bytes.Index(sound, []byte("two")) + len("two")
	for bit := range 8 * len(sound) {
		contents := slices.Clone(sound)
		contents[bit/8] ^= 1 << (bit % 8)
		l, err := openOn(t, contents)
		check(t, err)
		first, _ := l.FirstIndex()
		last, _ := l.LastIndex()
		noticed := first > 1 && last == 3
		if bit/8 < segmentHeaderBytes {
			noticed = first == 1 && last == 3 && !l.Damaged() // It is put right.
		} else if bit/8 >= lastRecord {
			noticed = first == 1 && last == 2 // It looks torn.
		}
		if !noticed {
			t.Fatalf("with byte %d damaged the log has entries %d to %d", bit/8, first, last)
		}
	}
}

func TestAnEntryThatRotsWhileTheLogIsOpenIsNotReturned(t *testing.T) {
	l, err := openOn(t, written(t))
	check(t, err)
	put(t, l.options.FS, bytes.Replace(written(t), []byte("two"), []byte("too"), 1))
	if entries, err := l.Entries(1, 4, math.MaxUint64); err == nil {
		t.Fatalf("it returned %v", entries)
	}
}

func FuzzAnySegmentOpensOrIsRefused(f *testing.F) {
	f.Add(written(f))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if l, err := openOn(t, contents); err == nil {
			first, _ := l.FirstIndex()
			last, _ := l.LastIndex()
			_, err := l.Entries(first, last+1, math.MaxUint64)
			check(t, err)
		}
	})
}

func TestADirectoryThatAKilledBootMadeSurvivesALaterPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	if err := errors.Join(files.MkdirAll("data/log", 0o700), MakeDir(files, "data/log")); err != nil {
		t.Fatal(err)
	}
	if _, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat("data/log"); err != nil {
		t.Errorf("after the power cut: %v", err)
	}
}

func TestAKeptLogStaysAsItWasWhileTheLivingOneReusesItsFiles(t *testing.T) {
	for _, reopened := range []bool{false, true} {
		fs := vfs.NewMem()
		var l *Log
		open := func(nonce uint64) {
			var err error
			l, err = Open(options(fs, nonce))
			check(t, err)
		}
		var last uint64
		write := func(entries int) {
			for range entries {
				last++
				check(t, l.Write(&Write{Entries: []*pb.Entry{entry(last, 1, strings.Repeat("x", 1000))}, Durable: last - 1}))
				check(t, l.Tidy())
			}
		}
		kept := func() (all []byte) {
			names, err := fs.List("/kept")
			check(t, err)
			for _, name := range slices.Sorted(slices.Values(names)) {
				file, err := fs.Open("/kept/" + name)
				check(t, err)
				data, err := io.ReadAll(file)
				check(t, errors.Join(err, file.Close()))
				all = append(all, data...)
			}
			return all
		}
		open(1)
		write(100)
		check(t, l.Close())
		open(2)
		check(t, l.Keep(fs, "/kept"))
		before := kept()
		if reopened {
			check(t, l.Close())
			open(3)
		}
		write(200)
		check(t, l.Close())
		if len(before) == 0 || !bytes.Equal(kept(), before) {
			t.Errorf("reopened %t: the kept log had %d bytes, and they are not as they were", reopened, len(before))
		}
	}
}
