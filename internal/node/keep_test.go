package node_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// forgetThePresent holds elections until no running node's ledger or log goes back to where they are now.
func forgetThePresent(t *testing.T, region *nodetest.Region) {
	witness := region.Any().Node
	nodetest.CatchUp(t, witness)
	present := witness.AppliedState()
	remembers := func(n *node.Node) bool {
		can, err := consensus.CanCompare(present, n.AppliedState())
		if err != nil {
			t.Fatal(err)
		}
		return can
	}
	for remembers(witness) {
		if leader := region.Nodes[witness.Leader()]; leader != nil {
			_ = leader.HandOver(nodetest.Patience(t)) // It is asked again if it fails.
		}
		region.Submit(pay(region, 2, 1, 1))
	}
	for id, n := range region.Nodes {
		nodetest.Eventually(t, "the log to be trimmed", func(context.Context) bool {
			region.Submit(pay(region, 1, 2, 1))
			return !remembers(n) && n.Consensus().LogBytes < 3*region.Configs[id].LogBytes
		})
	}
}

func TestANodeThatMissedHundredsOfElectionsComesBackByItselfAndKeepsItsOldLedger(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	left := c.Nodes[5].Store.Applied().Index
	c.Stop(5)
	cramped := c.repairerWithNoRoomToKeep()
	c.Submit(pay(c.Region, 1, 2, 1))
	forgetThePresent(t, c.Region)
	t.Run("a node with no room for that tries less and less often", func(t *testing.T) { wantToBackOff(t, cramped) })

	back, makeRoom := startWithNoRoomToKeep(c.Region, 5)
	nodetest.Eventually(t, "the node to say why it waits", func(context.Context) bool {
		if back.Consensus().SnapshotsReceived > 0 {
			t.Fatal("it gave up a ledger that it had no room to save")
		}
		progress := back.Copying()
		return progress != nil && strings.Contains(fmt.Sprint(progress.Trouble), "old ledger before it is replaced: the disk has too little room")
	})
	makeRoom()
	nodetest.Eventually(t, "the node to come back", func(context.Context) bool { return back.Consensus().Ready })
	kept, _ := filepath.Glob(filepath.Join(c.Configs[5].DataDir, "kept-ledger-*"))
	if len(kept) != 1 || !warns(back, "store_set_aside", filepath.Base(kept[0])) {
		t.Fatalf("it has kept %v, and says %v", kept, back.Status().Alarms)
	}
	file, err := os.Open(kept[0])
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	old, err := store.VerifySnapshot(bufio.NewReader(file))
	if err != nil || old.Position.Index < left || old.Position.Index > left+256 {
		t.Errorf("it left at entry %d, and what it kept is at %d (%v)", left, old.Position.Index, err)
	}
	if len(old.Volumes) == 0 || len(old.Lacks) != len(old.Volumes) {
		t.Errorf("the region has all %d of its volumes, and it left out only %v", len(old.Volumes), old.Lacks)
	}
	c.wantToReadOnSpares(kept[0])
}

type crampedRegion struct{ *hearsay }

func (crampedRegion) KeepLedger(store.Held) error { return datadir.ErrNoSpace }

// repairerWithNoRoomToKeep returns that of a replica which has just copied the region's ledger, and still wants another copy.
func (c *chronicle) repairerWithNoRoomToKeep() *repair.Repairer {
	config := c.Configs[5]
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: config.Charter, Region: c.ID, Memory: store.Small})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { books.Close() })
	local, _ := replica.New(books, 5, config.Keys)
	region := crampedRegion{&hearsay{chronicle: c}}
	repairer := repair.New(local, region)
	nodetest.Eventually(c.t, "a copy of the ledger", func(context.Context) bool {
		_, _ = repairer.Step() // The next tries another way.
		return region.installed
	})
	return repairer
}

func wantToBackOff(t *testing.T, repairer *repair.Repairer) {
	defer repairer.Close()
	var pauses []time.Duration
	nodetest.Eventually(t, "three attempts to keep the ledger", func(context.Context) bool {
		if pause, err := repairer.Step(); errors.Is(err, datadir.ErrNoSpace) {
			pauses = append(pauses, pause)
		}
		return len(pauses) == 3
	})
	if pauses[0] >= pauses[1] || pauses[1] >= pauses[2] {
		t.Errorf("it would pause for %v", pauses)
	}
}

// startWithNoRoomToKeep leaves room for the copy of the region's ledger, and none beside it.
func startWithNoRoomToKeep(region *nodetest.Region, id charter.NodeID) (started *node.Node, makeRoom func()) {
	var roomy atomic.Bool
	config := region.Configs[id]
	config.FloorBytes = 1 << 10
	config.DiskUsage = func(dir string) (vfs.DiskUsage, error) {
		if begun, _ := filepath.Glob(filepath.Join(dir, ".kept-ledger-*")); len(begun) > 0 && !roomy.Load() {
			return vfs.DiskUsage{AvailBytes: 2 * config.FloorBytes}, nil
		}
		return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
	}
	region.Configs[id] = config
	return region.Start(id), func() { roomy.Store(true) }
}

// wantToReadOnSpares follows the manual: it restores a kept ledger, and refills that with the region's volumes.
func (c *chronicle) wantToReadOnSpares(path string) {
	kept, err := os.ReadFile(path)
	if err != nil {
		c.t.Fatal(err)
	}
	var nightly bytes.Buffer
	nodetest.Eventually(c.t, "a backup from a node that is whole", func(ctx context.Context) bool {
		nightly.Reset()
		return c.Any().Backup(ctx, &nightly) == nil
	})
	living, _, err := store.Unpack(store.Config{Dir: c.t.TempDir(), Charter: c.Configs[1].Charter}, &nightly)
	if err != nil {
		c.t.Fatal(err)
	}
	defer living.Close()
	c.StopAll()
	for _, config := range c.Configs {
		restoreAsFounder(c.t, config, kept)
	}
	c.StartAll()
	spare := c.Nodes[1]
	missing, err := spare.Store.MissingVolumes()
	if err != nil {
		c.t.Fatal(err)
	}
	for _, label := range missing {
		file, err := living.OpenVolume(label.Number)
		if err != nil {
			c.t.Fatal(err)
		}
		if err := errors.Join(spare.Store.ReceiveVolume(label.Number, file), file.Close()); err != nil {
			c.t.Fatal(err)
		}
	}
	if !slices.Equal(c.read(spare), c.lines) {
		c.t.Error("the kept ledger tells another history than the node had")
	}
}

func TestAnOldLedgerThatHasRottedIsSetAsideSinceItCannotBeSaved(t *testing.T) {
	region, oldRow := agedVillage(t)
	region.Stop(5)
	rot(t, region.Configs[5], oldRow)
	region.Submit(pay(region, 2, 1, 1))
	forgetThePresent(t, region)

	back := region.Start(5)
	nodetest.Eventually(t, "the node to come back", func(context.Context) bool {
		if back.Err() != nil {
			awaitStop(t, region, back)
			back = region.Start(5)
		}
		return back.Consensus().Ready
	})
	if !warns(back, "store_set_aside", "corrupt") {
		t.Errorf("its alarms are %v", back.Status().Alarms)
	}
}

// An install that is cut short may have deleted the volumes that only the kept ledger has.
func TestAKeptLedgerIsNotReplacedByAPoorerOne(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	for id := range charter.NodeID(4) {
		c.Stop(id + 2)
	}
	c.Stop(1)
	alone := c.Start(1)
	nodetest.Eventually(t, "the node to apply what it has", func(context.Context) bool {
		return alone.Consensus().Applied == alone.Consensus().Commit
	})
	if err := errors.Join(alone.KeepLedger(nil), alone.Store.DropVolume(1), alone.KeepLedger(nil)); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(c.Configs[1].DataDir, "kept-ledger-*"))
	kept, err := os.ReadFile(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	if info, err := store.VerifySnapshot(bytes.NewReader(kept)); err != nil || len(info.Lacks) > 0 {
		t.Errorf("it lacks volumes %v (%v)", info.Lacks, err)
	}
}

func TestANodeThatLostItsStoreKeepsItsLogForASalvage(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	nightly := backUp(t, c.Region)
	last := pay(c.Region, 3, 2, 1)
	c.Submit(last)
	c.read(c.Nodes[5])
	c.Stop(5)
	config := c.Configs[5]
	if err := os.RemoveAll(filepath.Join(config.DataDir, "store")); err != nil {
		t.Fatal(err)
	}
	back := c.Start(5)
	nodetest.Eventually(t, "the node to come back", func(context.Context) bool { return back.Consensus().Ready })
	kept, _ := filepath.Glob(filepath.Join(config.DataDir, "kept-log-*"))
	if len(kept) != 1 || !warns(back, "store_set_aside", filepath.Base(kept[0])) {
		t.Fatalf("it has kept %v, and says %v", kept, back.Status().Alarms)
	}

	config.DataDir = t.TempDir()
	if err := errors.Join(node.RestoreNode(config, bytes.NewReader(nightly)), os.Rename(kept[0], filepath.Join(config.DataDir, "log"))); err != nil {
		t.Fatal(err)
	}
	c.read(back)
	if warns(back, "store_set_aside", "") || back.CheckFiles() != nil {
		t.Errorf("once that is taken away, it says %v, %v", back.CheckFiles(), back.Status().Alarms)
	}
	c.StopAll()
	var salvaged bytes.Buffer
	if _, err := node.Salvage(config, t.TempDir(), node.WholeLog, &salvaged); err != nil {
		t.Fatal(err)
	}
	for _, config := range c.Configs {
		restoreAsFounder(t, config, salvaged.Bytes())
	}
	c.StartAll()
	if answer := c.Submit(last); !answer.Replayed {
		t.Errorf("the last payment, sent again, got %+v", answer)
	}
}

func TestARestoreWithTheLogKeepsTheLogThatTheNextStartDiscards(t *testing.T) {
	region := village(t)
	nodetest.CatchUp(t, region.Nodes[5])
	region.Stop(5)
	region.Submit(pay(region, 1, 2, 1))
	config := region.Configs[5]
	if err := node.RestoreWithLog(config, bytes.NewReader(backUp(t, region))); err != nil {
		t.Fatal(err)
	}
	if back := region.Start(5); !warns(back, "store_set_aside", "kept-log-") {
		t.Errorf("its alarms are %v", back.Status().Alarms)
	}
}
