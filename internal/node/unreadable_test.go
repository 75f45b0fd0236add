package node_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

// failingReads is a disk on which a read fails if fails says so.
func failingReads(fails func(path string) bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && fails(op.Path) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

// restartOn puts some nodes on a disk, and starts all again with nothing cached.
func restartOn(region *nodetest.Region, disk vfs.FS, ids ...charter.NodeID) {
	region.StopAll()
	for _, id := range ids {
		region.Configs[id] = region.Configs[id].On(disk)
	}
	region.StartAll()
}

// stopByReads has nodes meet failing reads in an entry that needs the row of an old slice.
func stopByReads(t *testing.T, region *nodetest.Region, failing *atomic.Bool, fails func(path string) bool, ids ...charter.NodeID) {
	t.Helper()
	exhibits, err := ledger.ParseExhibits([]byte{0, 1, 0, 1, 'x'}) // no posting, and one byte for slice 0
	if err != nil {
		t.Fatal(err)
	}
	restartOn(region, failingReads(func(path string) bool { return failing.Load() && fails(path) }), ids...)
	failing.Store(true)
	for _, id := range ids {
		n := region.Nodes[id]
		_ = n.Store.Apply(store.Position{}, func(l *ledger.Ledger) {
			l.WithExhibits(exhibits, func() { panic("it read nothing") })
		})
		if err := awaitStop(t, region, n); !errors.Is(err, syscall.EIO) {
			t.Fatalf("node %d stopped with %v", id, err)
		}
	}
}

func inStore(path string) bool { return strings.Contains(path, "/store/") }

func isSetAside(config node.Config) bool {
	aside, _ := filepath.Glob(filepath.Join(config.DataDir, "set-aside-*"))
	return len(aside) > 0
}

func wantNoneToStart(t *testing.T, region *nodetest.Region) {
	t.Helper()
	for id, config := range region.Configs {
		for _, disk := range []vfs.FS{failingReads(inStore), failingReads(func(string) bool { return true })} {
			if n, err := node.Open(config.On(disk)); err == nil {
				t.Errorf("node %d started though it could not read its store (%v)", id, n.Close())
			}
		}
	}
}

func TestFiveStoresThatCouldNotBeReadForAWhileAreKept(t *testing.T) {
	for _, restartsMeanwhile := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted meanwhile: ", restartsMeanwhile), func(t *testing.T) {
			region, _ := agedVillage(t)
			var loose atomic.Bool
			stopByReads(t, region, &loose, inStore, 1, 2, 3, 4, 5)
			if restartsMeanwhile {
				wantNoneToStart(t, region)
			}
			loose.Store(false)
			if _, err := node.Salvage(region.Configs[1], t.TempDir(), node.WholeLog, io.Discard); err != nil {
				t.Errorf("a salvage returned %v", err)
			}
			for id, config := range region.Configs {
				if region.Start(id); isSetAside(config) {
					t.Fatalf("node %d has set a sound store aside", id)
				}
			}
			for _, n := range region.Nodes {
				wantBalance(t, n, 1, 200)
			}
		})
	}
}

func TestAStoreIsKeptIfReadsComeBackJustAfterItFailedToOpen(t *testing.T) {
	region, _ := agedVillage(t)
	var back atomic.Bool
	restartOn(region, failingReads(func(path string) bool {
		back.CompareAndSwap(false, filepath.Base(path) == "probe")
		return !back.Load() && strings.HasSuffix(path, ".sst")
	}), 3)
	if isSetAside(region.Configs[3]) {
		t.Error("a sound store was set aside")
	}
}

// The corruption is in a row that no start reads, so only reading the store through can find it.
func TestAStoreThatStoppedAtAFailedReadIsSetAsideIfItHasRotted(t *testing.T) {
	region, oldRow := agedVillage(t)
	var loose atomic.Bool
	stopByReads(t, region, &loose, inStore, 3)
	loose.Store(false)
	rot(t, region.Configs[3], oldRow)
	wantRepairedByOthers(t, region, 3)
}

func TestAStoreWhoseSectorsStayUnreadableIsSetAside(t *testing.T) {
	region, _ := agedVillage(t)
	var bad atomic.Bool
	config := region.Configs[3]
	stopByReads(t, region, &bad, func(path string) bool { return strings.HasSuffix(path, ".sst") && !isSetAside(config) }, 3)
	wantRepairedByOthers(t, region, 3)
}

func wantRepairedByOthers(t *testing.T, region *nodetest.Region, id charter.NodeID) {
	t.Helper()
	n := region.Start(id)
	if !isSetAside(region.Configs[id]) {
		t.Fatalf("node %d has kept a corrupt store", id)
	}
	wantBalance(t, n, 1, 200)
}

// readsFailingAt is a disk on which a read of a table fails if fails says so, when told how often that place was read before.
func readsFailingAt(fails func(before int) bool) vfs.FS {
	var mu sync.Mutex
	reads := map[string]int{}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		place := fmt.Sprint(op.Path, " ", op.Offset)
		reads[place]++
		if fails(reads[place] - 1) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func TestFiveStoresAreKeptIfReadsFailNowAndThenWhileTheyRestart(t *testing.T) {
	region, _ := agedVillage(t)
	var loose atomic.Bool
	stopByReads(t, region, &loose, inStore, 1, 2, 3, 4, 5)
	loose.Store(false)
	for id, config := range region.Configs {
		flaky := readsFailingAt(func(before int) bool { return before%4 != 3 })
		if n, err := node.Open(config.On(flaky)); err == nil {
			_ = n.Close() // It may have stopped at another read.
		}
		if isSetAside(config) {
			t.Fatalf("node %d has set a sound store aside", id)
		}
	}
	region.StartAll()
	for _, n := range region.Nodes {
		wantBalance(t, n, 1, 200)
	}
}
