package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

const firstVolume = "00000001.vol"

// stopAndLoseFirstVolume stops all five nodes, and deletes volume 1 from some.
func (c *chronicle) stopAndLoseFirstVolume(from ...charter.NodeID) {
	c.wantWhole()
	c.StopAll()
	for _, id := range from {
		if err := os.Remove(filepath.Join(c.Configs[id].DataDir, "store", "volumes", firstVolume)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestFourGoOnByAnExcuseWithoutAVolumeAndFetchItIfTheFifthComesBack(t *testing.T) {
	c := newChronicle(t)
	c.stopAndLoseFirstVolume(1, 2, 3, 4)
	c.startFourAndExcuseTheFifth()
	wantBalance(t, c.Any().Node, 3, 999)
	c.StartAll()
	c.wantWhole()
}

func TestFourGoOnByAnExcuseWithoutAVolumeThoughTheFifthsSuccessorHasNeverRun(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	amendment := hireSuccessor(t, c.Region, 5)
	c.Stop(5)
	submitToAll(t, c.Region, amendment)
	c.stopAndLoseFirstVolume(1, 2, 3, 4)
	c.startFourAndExcuseTheFifth()
	wantBalance(t, c.Any().Node, 3, 999)
}

func (c *chronicle) startFourAndExcuseTheFifth() {
	t := c.t
	for id := range charter.NodeID(4) {
		config := c.Configs[id+1]
		config.RunDir = t.TempDir() // The power cut.
		c.Configs[id+1] = config
		c.Start(id + 1)
	}
	for _, n := range c.Nodes {
		nodetest.Eventually(t, "it to ask for an excuse", func(context.Context) bool { return n.Consensus().CanExcuse == 5 })
	}
	for _, n := range c.Nodes {
		if err := n.Excuse(5); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTwoNewDisksDoNotWaitForEachOtherOverAVolumeThatIsLost(t *testing.T) {
	c := newChronicle(t)
	c.stopAndLoseFirstVolume(1, 2, 3, 4, 5)
	c.StartAll()
	for _, id := range []charter.NodeID{1, 2} {
		c.Stop(id)
		if err := os.RemoveAll(c.Configs[id].DataDir); err != nil {
			t.Fatal(err)
		}
	}
	c.StartAll()
	wantBalance(t, c.Nodes[1], 3, 999)
}

// If a thinHearsay excuses the predecessor, that node still has the vote that node 4 is to take.
const predecessor = 9

// A thinHearsay is a hearsay in which node 4 is no donor.
type thinHearsay struct {
	*hearsay
	excused []consensus.NodeID
}

func (h thinHearsay) Need() consensus.Need {
	voters := []consensus.NodeID{1, 2, 3, 4, 5}
	if slices.Contains(h.excused, predecessor) {
		voters[3] = predecessor
	}
	return consensus.Need{Index: 1, Donors: []consensus.NodeID{1, 2, 3}, Excused: h.excused, Voters: voters}
}

func (h thinHearsay) Inventory(peer consensus.NodeID) *replica.Inventory {
	switch h.says[peer] {
	case "empty":
		return &replica.Inventory{}
	case "set aside":
		return &replica.Inventory{Unshelved: []string{firstVolume}}
	}
	return h.hearsay.Inventory(peer)
}

func TestAVolumeIsTakenForLostOnlyIfEveryMemberLacksItOrIsExcused(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	const goesWithout, fetches, waits = "goes without", "fetches it", "waits"
	for _, test := range []struct {
		third, fourth string
		excused       []consensus.NodeID
		want          string
	}{
		{"missing", "empty", nil, goesWithout},
		{"missing", "whole", nil, fetches},
		{"missing", "set aside", nil, waits},
		{"missing", "silent", nil, waits},
		{"missing", "silent", []consensus.NodeID{4}, goesWithout},
		{"whole", "silent", []consensus.NodeID{4}, fetches},
		{"silent", "silent", []consensus.NodeID{4}, waits},
		{"missing", "silent", []consensus.NodeID{3}, waits},
		{"missing", "silent", []consensus.NodeID{predecessor}, goesWithout},
		{"missing", "whole", []consensus.NodeID{predecessor}, fetches},
		{"missing", "set aside", []consensus.NodeID{predecessor}, waits},
		{"whole", "silent", []consensus.NodeID{predecessor}, fetches},
		{"silent", "silent", []consensus.NodeID{predecessor}, waits},
	} {
		config := c.Configs[5]
		books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: config.Charter, Region: c.ID, Memory: store.Small})
		if err != nil {
			t.Fatal(err)
		}
		local, _ := replica.New(books, 5, config.Keys)
		says := map[consensus.NodeID]string{1: "missing", 2: "missing", 3: test.third, 4: test.fourth}
		region := thinHearsay{&hearsay{chronicle: c, says: says}, test.excused}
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
			t.Errorf("told %v, with %v excused, it %s (%v)", says, test.excused, got, err)
		}
		repairer.Close()
		books.Close()
	}
}

func TestANodeOwnsUpToTheVolumesOfAStoreThatItHasSetAside(t *testing.T) {
	region := village(t)
	config := region.Configs[1]
	aside := t.TempDir()
	if err := os.Mkdir(filepath.Join(aside, "volumes"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(aside, "volumes", firstVolume), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	books, err := store.Open(store.Config{
		FS: vfs.Default, Dir: t.TempDir(), Spares: []string{aside}, Charter: config.Charter, Region: region.ID, Memory: store.Small,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer books.Close()
	local, _ := replica.New(books, 1, config.Keys)
	if inventory := local.Inventory(); !slices.Equal(inventory.Unshelved, []string{firstVolume}) {
		t.Errorf("its stock is %+v", inventory)
	}
}

func TestTwoNodesThatSetAsideTheOnlyCopiesOfAVolumeDoNotWaitForEachOther(t *testing.T) {
	c := newChronicle(t)
	c.stopAndLoseFirstVolume(3, 4, 5)
	for _, id := range []charter.NodeID{1, 2} {
		data := c.Configs[id].DataDir
		aside := filepath.Join(data, "set-aside-1")
		if err := errors.Join(os.Mkdir(aside, 0o700), os.Rename(filepath.Join(data, "store"), filepath.Join(aside, "store"))); err != nil {
			t.Fatal(err)
		}
	}
	c.StartAll()
	c.wantWhole()
}

func TestANodeThatWaitsForADeadNodesWordOnAVolumeGoesOnOnceThatIsReplaced(t *testing.T) {
	c := newChronicle(t)
	c.stopAndLoseFirstVolume(1, 2, 3, 4, 5)
	c.StartAll()
	amendment := hireSuccessor(t, c.Region, 5)
	c.Stop(5)
	c.Stop(4)
	if err := os.RemoveAll(c.Configs[4].DataDir); err != nil {
		t.Fatal(err)
	}
	fourth := c.Start(4)
	nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return c.Nodes[1].Notice(ctx, amendment) == nil })
	c.Start(6)
	nodetest.Eventually(t, "the fourth node", func(context.Context) bool { return fourth.Consensus().Ready })
	wantBalance(t, fourth, 3, 999)
}
