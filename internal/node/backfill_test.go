package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// A settledHearsay needs no copy once it has installed one.
type settledHearsay struct{ *hearsay }

func (h settledHearsay) Need() consensus.Need {
	need := h.hearsay.Need()
	if h.installed {
		need.Index = 0
	}
	return need
}

func TestABackfillFetchesOnlyWhatTheDiskHasRoomFor(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	config := c.Configs[5]
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: config.Charter, Region: c.ID, Memory: store.Small})
	if err != nil {
		t.Fatal(err)
	}
	defer books.Close()
	local, _ := replica.New(books, 5, config.Keys)
	region := settledHearsay{&hearsay{chronicle: c}}
	repairer := repair.New(local, region)
	defer repairer.Close()
	for !region.installed {
		if _, err := repairer.Step(); err != nil {
			t.Fatal(err)
		}
	}

	region.says = map[consensus.NodeID]string{1: "missing", 2: "missing"} // So volume 1 is scarce.
	for _, test := range []struct {
		free          uint64
		scarce, other bool
	}{{floor, false, false}, {floor * 3 / 2, true, false}, {2 * floor, true, true}} {
		for range 500 {
			if _, _, err := repairer.StepWithin(datadir.Space{Free: test.free, Floor: floor}); err != nil {
				t.Fatal(err)
			}
		}
		if has := local.Inventory(); has.Has(1) != test.scarce || has.Has(2) != test.other {
			t.Errorf("with %d MiB free it has %+v", test.free>>20, has.Holdings)
		}
	}
}
