package node_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A chronicle is a village whose first payments lie in closed volumes, and have left the logs.
type chronicle struct {
	*nodetest.Region
	t     *testing.T
	first *order.Signed
	lines []ledger.Posting // of account 1
}

func newChronicle(t *testing.T) *chronicle {
	c := &chronicle{Region: village(t), t: t}
	c.StopAll()
	for id, config := range c.Configs {
		config.LogBytes, config.VolumeBytes = 16<<10, 4<<10
		c.Configs[id] = config
	}
	c.StartAll()
	c.first = pay(c.Region, 1, 2, 1)
	c.Submit(c.first)
	for round := 0; round < 40 || len(c.Any().Store.Volumes()) < 4; round++ {
		var payments []*order.Signed
		for range 10 {
			payments = append(payments, pay(c.Region, 1, 2, 1), pay(c.Region, 2, 1, 1))
		}
		c.DoAll(payments...)
	}
	c.Submit(pay(c.Region, 3, 2, 1))
	c.lines = c.read(c.Any().Node)
	return c
}

func (c *chronicle) read(n *node.Node) (lines []ledger.Posting) {
	nodetest.Eventually(c.t, "all of history", func(ctx context.Context) bool {
		return nil == n.Read(ctx, func(view *store.View) error {
			lines = view.After(1, 0, 1<<20)
			return nil
		})
	})
	return lines
}

func (c *chronicle) wantWhole() {
	c.t.Helper()
	for id, n := range c.Nodes {
		if !slices.Equal(c.read(n), c.lines) {
			c.t.Errorf("node %d tells another history", id)
		}
		nodetest.Eventually(c.t, "every volume", func(context.Context) bool {
			holdings := n.Status().Holdings
			return len(holdings.Missing)+len(holdings.Corrupt) == 0
		})
	}
}

func TestHistorySurvivesEveryDiskBeingReplacedAsSoonAsTheLastNodeVotes(t *testing.T) {
	c := newChronicle(t)
	for id := range charter.NodeID(5) {
		c.Stop(id + 1)
		if err := os.RemoveAll(c.Configs[id+1].DataDir); err != nil {
			t.Fatal(err)
		}
		c.StartAll()
	}
	c.wantWhole()
	if answer := c.Submit(c.first); !answer.Replayed {
		t.Errorf("the first payment, sent again, got %+v", answer)
	}
}

func TestRotInAVolumeIsMendedWhileItsNodeRuns(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	// Each node loses another volume, or two lose the same.
	for id, n := range c.Nodes {
		label := n.Store.Volumes()[id%3]
		if err := n.Store.Flush(); err != nil {
			t.Fatal(err)
		}
		file, err := os.OpenFile(filepath.Join(c.Configs[id].DataDir, "store", "volumes", label.File().Name), os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteAt([]byte("rot"), 100)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		if err := n.Store.ScrubVolume(t.Context(), label.Number, 1<<30); !errors.Is(err, store.ErrCorrupt) {
			t.Fatalf("the scrub of node %d returned %v", id, err)
		}
	}
	c.wantWhole()
	for id, n := range c.Nodes {
		if err := errors.Join(n.Err(), n.Store.ScrubVolume(t.Context(), uint64(1+id%3), 1<<30)); err != nil || len(n.Status().Alarms) > 0 {
			t.Errorf("node %d: %v, %v", id, err, n.Status().Alarms)
		}
	}
}

// A hearsay is a region in which node 5 is stranded, and is told what the test likes of
// who has volume 1.
type hearsay struct {
	*chronicle
	says      map[consensus.NodeID]string
	installed bool
}

func (h *hearsay) Need() consensus.Need {
	return consensus.Need{Index: 1, Donors: []consensus.NodeID{1, 2, 3, 4}}
}

func (h *hearsay) MayRejoin() {}

func (h *hearsay) KeepLedger(store.Held) error {
	return errors.New("an empty ledger is not worth keeping")
}

func (h *hearsay) CheckSnapshot([]byte) error { return nil }

func (h *hearsay) Restore(_ []byte, install func() error) error {
	h.installed = true
	return install()
}

func (h *hearsay) Ask(peer uint64, request []byte) ([]byte, error) {
	return h.Nodes[charter.NodeID(peer)].Store.ServeTransfer(nil, 5, request, func(int) error { return nil })
}

func (h *hearsay) Together(jobs int, job func(int)) {
	for i := range jobs {
		job(i)
	}
}

func (h *hearsay) Inventory(peer consensus.NodeID) *replica.Inventory {
	inventory := h.Nodes[charter.NodeID(peer)].Inventory()
	switch h.says[peer] {
	case "silent":
		return nil
	case "missing":
		inventory.Missing = []uint64{1}
	case "rotten":
		inventory.Corrupt = []uint64{1}
	}
	if h.says[4] == "replaced" {
		inventory.Members = []consensus.NodeID{1, 2, 3, 5, 6}
	}
	return inventory
}

func TestACopyIsInstalledWithoutAVolumeOnlyIfThreeOtherMembersHaveIt(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	const goesWithout, fetches, waits = "goes without", "fetches it", "waits"
	for _, test := range []struct {
		says map[consensus.NodeID]string
		want string
	}{
		{map[consensus.NodeID]string{1: "missing"}, goesWithout},
		{map[consensus.NodeID]string{1: "silent"}, goesWithout},
		{map[consensus.NodeID]string{1: "missing", 2: "missing"}, fetches},
		{map[consensus.NodeID]string{1: "missing", 2: "rotten"}, fetches},
		{map[consensus.NodeID]string{1: "missing", 2: "silent"}, fetches},
		{map[consensus.NodeID]string{1: "missing", 4: "replaced"}, fetches},
		{map[consensus.NodeID]string{1: "missing", 2: "missing", 3: "missing", 4: "silent"}, waits},
		{map[consensus.NodeID]string{1: "missing", 2: "missing", 3: "missing", 4: "missing"}, goesWithout},
	} {
		config := c.Configs[5]
		books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: config.Charter, Region: c.ID, Memory: store.Small})
		if err != nil {
			t.Fatal(err)
		}
		local, _ := replica.New(books, 5, config.Keys)
		region := &hearsay{chronicle: c, says: test.says}
		repairer := repair.New(local, region)
		for !region.installed && err == nil {
			_, err = repairer.Step()
		}
		got := goesWithout
		if !region.installed {
			got = waits
		} else if local.Inventory().Has(1) {
			got = fetches
		}
		if got != test.want {
			t.Errorf("told %v, it %s (%v)", test.says, got, err)
		}
		repairer.Close()
		books.Close()
	}
}

func bytesUnder(dir string) (total uint64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // Files come and go.
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			total += uint64(info.Size())
		}
		return nil
	})
	return total
}

func moveLead(t *testing.T, region *nodetest.Region, witness *node.Node) {
	before := witness.Consensus().Term
	nodetest.Eventually(t, "another leader", func(ctx context.Context) bool {
		now := witness.Consensus()
		if now.Term > before && now.Leader != 0 {
			return true
		}
		if leader := region.Nodes[charter.NodeID(now.Leader)]; leader != nil {
			_ = leader.HandOver(ctx) // It is asked again if it fails.
		}
		return false
	})
}

func TestAnEmptiedNodeNeedsRoomForOneCopyThoughTheLeadMovesTwiceUnderLoad(t *testing.T) {
	region, _ := agedVillage(t)
	config := region.Configs[1]
	region.Stop(1)
	capacity := bytesUnder(filepath.Join(config.DataDir, "store")) * 3 / 2
	if err := os.RemoveAll(config.DataDir); err != nil {
		t.Fatal(err)
	}
	var heldUp, moved atomic.Bool
	config.FloorBytes = 1 << 10
	config.DiskUsage = func(dir string) (vfs.DiskUsage, error) {
		if parts, _ := os.ReadDir(filepath.Join(dir, "store", "copy")); len(parts) > 0 && !moved.Load() {
			heldUp.Store(true)
			return vfs.DiskUsage{}, nil // This stands for the minutes that a real copy takes.
		}
		return vfs.DiskUsage{AvailBytes: capacity - min(capacity, bytesUnder(filepath.Join(dir, "store")))}, nil
	}
	region.Configs[1] = config
	emptied := region.Start(1)
	nodetest.Eventually(t, "the copy to begin", func(context.Context) bool { return heldUp.Load() })
	for range 2 {
		for range 40 {
			region.Do(2, order.Pay{To: charter.Address{Region: 1, Account: 1}, Amount: 1}, region.Member(2))
		}
		moveLead(t, region, emptied)
	}
	moved.Store(true)
	wantBalance(t, emptied, 1, 280)
	if got := emptied.Consensus().SnapshotsReceived; got != 1 {
		t.Errorf("it installed %d copies", got)
	}
}

func (h *hearsay) Replace(appliedState []byte, install func() error) error {
	return h.Restore(appliedState, install)
}
