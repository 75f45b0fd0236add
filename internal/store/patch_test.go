package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
)

func flipBit(s *Store, path string, offset int64) {
	file := check(s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	var b [1]byte
	check(file.ReadAt(b[:], offset))
	b[0] ^= 1
	check(file.WriteAt(b[:], offset))
	must(file.Sync())
}

func tablesOf(s *Store) []pebble.SSTableInfo { return slices.Concat(check(s.disk.db.SSTables())...) }

// corruptTable flips a bit so far through a table's file.
func corruptTable(s *Store, table pebble.SSTableInfo, where float64) {
	path := s.path(table.BackingSSTNum.String() + ".sst")
	flipBit(s, path, int64(where*float64(check(s.config.FS.Stat(path)).Size())))
}

func patchFrom(t *testing.T, s *Store, from *friends) error {
	_ = s.Scrub(t.Context(), math.MaxInt32) // The store notes what it finds.
	return s.Patch(t.Context(), from, from.ids(), math.MaxInt32, math.MaxUint64)
}

func (st *story) wantSound(t *testing.T, s *Store) {
	t.Helper()
	st.checkState(t, s)
	wantWhole(t, s, s.Digest())
}

func TestRotAnywhereInTheTablesIsPatchedFromAPeer(t *testing.T) {
	st := newStory(t, 1, 20, 700)
	peer := friendsOf(st.told(t, vfs.NewMem(), 600))
	sound := vfs.NewCrashableMem()
	must(st.told(t, sound, 600).Close())
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, fs := rand.New(rand.NewPCG(seed, 0)), sound.CrashClone(vfs.CrashCloneCfg{})
			s := open(t, fs)
			s.AllowCompactions(false)
			tables := tablesOf(s)
			for range 1 + seed {
				corruptTable(s, tables[random.IntN(len(tables))], random.Float64())
			}
			must(patchFrom(t, s, peer))
			st.wantSound(t, s)

			s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			st.wantSound(t, s)
			st.checkAll(t, s, peer)
		})
	}
}

var heldValue = []byte("a row that no entry reads")

func heldKey(i int) []byte { return append(numberKey(shelvedSpace, uint64(i)*1000), "row"...) }

// holdingRows returns a store at index 1 with nothing cached, and a table of many blocks in it.
func holdingRows(t *testing.T, fs vfs.FS) (*Store, pebble.SSTableInfo) {
	s := open(t, fs)
	must(s.change(func() {
		for i := range 1400 {
			s.books.insert(heldKey(i), heldValue)
		}
		s.commit(Position{Index: 1})
	}))
	must(s.Close())
	s = open(t, fs)
	s.AllowCompactions(false)
	return s, tableOf(s, shelvedSpace)
}

func tableOf(s *Store, space byte) pebble.SSTableInfo {
	tables := tablesOf(s)
	return tables[slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.Smallest.UserKey[0] == space })]
}

func wantWhole(t *testing.T, s *Store, digest Digest) {
	t.Helper()
	info, err := VerifySnapshot(bytes.NewReader(snapshotOf(s)))
	if err := errors.Join(err, s.Scrub(t.Context(), math.MaxInt32)); err != nil || info.Digest != digest || s.Damage() != nil {
		t.Fatalf("its digest is %v, want %v, and its damage %v: %v", info.Digest, digest, s.Damage(), err)
	}
}

func TestTwoStoresWithRotInNeighbouringBlocksMendEachOther(t *testing.T) {
	a, tableA := holdingRows(t, vfs.NewMem())
	b, tableB := holdingRows(t, vfs.NewMem())
	for _, offset := range []int64{2, 4, 9} {
		flipBit(a, a.path(tableA.BackingSSTNum.String()+".sst"), offset*4096+2000)
		flipBit(b, b.path(tableB.BackingSSTNum.String()+".sst"), (offset+1)*4096+2000)
	}
	must(patchFrom(t, a, friendsOf(b)))
	must(patchFrom(t, b, friendsOf(a)))
	wantWhole(t, a, b.Digest())
	wantWhole(t, b, a.Digest())
}

// overwrite changes or deletes some held rows without reading them, as a ledger may.
func overwrite(s *Store, version byte, from, to int) {
	must(s.change(func() {
		for i := from; i < to; i++ {
			var value []byte
			if i%2 == 1 {
				value = []byte{version}
			}
			s.books.replace(heldKey(i), heldValue, value)
		}
		s.commit(Position{Index: uint64(version)})
	}))
}

func TestAPatchKeepsWhatIsWrittenToAHoleMeanwhile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, table := holdingRows(t, fs)
	other, _ := holdingRows(t, vfs.NewMem())
	corruptTable(s, table, 0.01)
	overwrite(other, 2, 0, 20)
	peer := friendsOf(other)
	peer.tamper = func(uint64, []byte, []byte) {
		if s.Applied().Index == 1 {
			overwrite(s, 2, 0, 20)
			overwrite(s, 3, 20, 40)
		}
	}
	must(patchFrom(t, s, peer))
	overwrite(other, 3, 20, 40)
	wantWhole(t, s, other.Digest())
	wantWhole(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), other.Digest())
}

func TestAPatchTakesNoRowsFromAPeerThatIsBehind(t *testing.T) {
	s, table := holdingRows(t, vfs.NewMem())
	other, _ := holdingRows(t, vfs.NewMem())
	corruptTable(s, table, 0.01)
	overwrite(s, 2, 0, 20)
	peer := friendsOf(other)
	peer.tamper = func(uint64, []byte, []byte) {
		if other.Applied().Index == 1 {
			overwrite(other, 2, 0, 20)
		}
	}
	must(patchFrom(t, s, peer))
	wantWhole(t, s, other.Digest())
}

func TestAPatchThatCannotBeProvedChangesNothing(t *testing.T) {
	for name, spoil := range map[string]func(*friends, pebble.SSTableInfo){
		"a row comes wrong": func(peer *friends, _ pebble.SSTableInfo) {
			peer.tamper = func(_ uint64, _, reply []byte) { reply[len(reply)-1] ^= 1 }
		},
		"the peer has the same rot": func(peer *friends, table pebble.SSTableInfo) { corruptTable(peer.stores[0], table, 0.3) },
	} {
		t.Run(name, func(t *testing.T) {
			s, table := holdingRows(t, vfs.NewMem())
			other, theirs := holdingRows(t, vfs.NewMem())
			corruptTable(s, table, 0.3)
			peer := friendsOf(other)
			spoil(peer, theirs)
			if err := patchFrom(t, s, peer); err == nil || s.Damage() == nil || s.Err() != nil {
				t.Fatalf("it returned %v, the damage is %v, and the store says %v", err, s.Damage(), s.Err())
			}
			corruptTable(s, table, 0.3) // The same bit, so the table is sound again.
			must(patchFrom(t, s, friendsOf()))
			wantWhole(t, s, other.Digest())
		})
	}
}

// No digest covers usage, so nothing else would miss its rows.
func TestAPatchLeavesOutNoRowOfUsage(t *testing.T) {
	var stores []*Store
	for range 2 {
		s := open(t, vfs.NewMem())
		run(s, func(*ledger.Ledger) string {
			for i := range 1400 {
				s.PutUsage(heldKey(i), heldValue)
			}
			return ""
		})
		must(s.Close())
		stores = append(stores, open(t, s.config.FS))
	}
	s := stores[0]
	s.AllowCompactions(false)
	corruptTable(s, tableOf(s, usageSpace), 0.3)
	if patchFrom(t, s, friendsOf()) == nil {
		t.Error("it was patched with no peer in reach")
	}
	must(patchFrom(t, s, friendsOf(stores[1])))
	rows := 0
	must(s.ReadUsage(func(_, _ []byte) error {
		rows++
		return nil
	}))
	if rows != 1400 {
		t.Errorf("%d rows of 1400 are left", rows)
	}
}

// A readerFunc lets a test act in the middle of a stream.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }

func TestAPatchSparesAVolumeThatIsArriving(t *testing.T) {
	st := newStory(t, 1, 20, 600)
	s, peer := st.told(t, vfs.NewMem(), 600), friendsOf(st.told(t, vfs.NewMem(), 600))
	must(s.Close())
	s = open(t, s.config.FS)
	s.AllowCompactions(false)
	corruptTable(s, tableOf(s, archiveSpace), 0.01)
	patching := readerFunc(func([]byte) (int, error) {
		must(patchFrom(t, s, peer))
		return 0, io.EOF
	})
	if err := s.ReceiveVolume(1, io.MultiReader(patching, bytes.NewReader(volumeBytes(s, 1)))); err != nil {
		t.Error(err)
	}
}

func TestAPatchNamesTheKeysThatNoNodeCanRead(t *testing.T) {
	s, table := holdingRows(t, vfs.NewMem())
	other, theirs := holdingRows(t, vfs.NewMem())
	corruptTable(s, table, 0.3)
	corruptTable(other, theirs, 0.3)
	if err := patchFrom(t, s, friendsOf(other)); !strings.Contains(fmt.Sprint(err), "can read the rows from key 42") {
		t.Errorf("it returned %v", err)
	}
}

func TestAPatchWaitsForRoom(t *testing.T) {
	s, table := holdingRows(t, vfs.NewMem())
	other, _ := holdingRows(t, vfs.NewMem())
	corruptTable(s, table, 0.3)
	if peer := friendsOf(other); s.Patch(t.Context(), peer, peer.ids(), math.MaxInt32, table.Size-1) == nil {
		t.Error("it took more room than it was given")
	}
}

func TestABadPageOfTheOpenVolumeIsPatchedOnlyWithItsOwnBytes(t *testing.T) {
	st := newStory(t, 1, 20, 900)
	s, peer := st.told(t, vfs.NewMem(), 600), friendsOf(st.told(t, vfs.NewMem(), 600))
	for index := 601; s.books.head.history.number == s.books.firstAllowed; index++ {
		st.mustPlay(t, s, index)
		st.mustPlay(t, peer.stores[0], index)
	}
	must(s.Flush())
	if rotFiles(s.config.FS, s.path(volumesDir), ".open") != 1 {
		t.Fatal("there is no open volume")
	}
	peer.tamper = func(_ uint64, _, reply []byte) { reply[len(reply)-100] ^= 1 }
	if patchFrom(t, s, peer) == nil || s.Damage() == nil {
		t.Fatal("a wrong page was taken")
	}
	peer.tamper = nil
	must(patchFrom(t, s, peer))
	st.wantSound(t, s)
	st.checkAll(t, s, peer)
}

func TestAPowerCutAtAnyStepOfAPatchLeavesAWholeCommit(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var cloning sync.Mutex
	var cutting atomic.Bool
	var cuts []*vfs.MemFS
	fs := errorfs.Wrap(loneLinks{memory, &cloning}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if cutting.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cloning.Lock()
			defer cloning.Unlock()
			cuts = append(cuts, memory.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	s, table := holdingRows(t, fs)
	other, _ := holdingRows(t, vfs.NewMem())
	corruptTable(s, table, 0.01)
	overwrite(s, 2, 0, 20)
	overwrite(other, 2, 0, 20)
	cutting.Store(true)
	must(patchFrom(t, s, friendsOf(other)))
	must(s.Close())
	for _, cut := range cuts {
		s := open(t, cut)
		if s.Applied().Index == 1 {
			overwrite(s, 2, 0, 20)
		}
		must(patchFrom(t, s, friendsOf(other)))
		wantWhole(t, s, other.Digest())
		must(s.Close())
	}
}

func TestStoresThatEachNeedAnotherBadBlockToStartMendEachOther(t *testing.T) {
	if knownbug.StillFails(t, "stores-that-cannot-start-do-not-mend-each-other", `no store opens`) {
		return
	}
	st := newStory(t, 1, 20, 600)
	var opened []*Store
	for _, space := range []byte{labelSpace, idSpace} {
		s := st.told(t, vfs.NewMem(), 600)
		must(s.Close())
		s = open(t, s.config.FS)
		s.AllowCompactions(false)
		must(s.Flush())
		for _, table := range tablesOf(s) {
			if table.Smallest.UserKey[0] == space {
				corruptTable(s, table, 0.001)
			}
		}
		must(s.Close())
		if s, err := Open(s.config); err == nil {
			defer s.Close()
			opened = append(opened, s)
		}
	}
	if len(opened) == 0 {
		t.Fatal("no store opens, so none can lend or be patched, though each block has a sound copy")
	}
	for _, s := range opened {
		must(patchFrom(t, s, friendsOf(opened...)))
		st.wantSound(t, s)
	}
}
