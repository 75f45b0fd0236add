package recover

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
)

func TestANoteThatNamesNoBackupIsKnownByWhereItsRestoreEnded(t *testing.T) {
	note := MachineNote{From: consensus.Place{ClusterID: 7, Term: 2, Index: 40}}
	for index, same := range map[uint64]bool{40: true, 41: false} {
		if got := note.IsOf(consensus.Cursor{ClusterID: 7, Term: 2, Index: index, ChainIndex: 6}, nil); got != same {
			t.Errorf("restored to entry 40, it is of a backup that ends at %d: %v", index, got)
		}
	}
}

func TestAShorterBackupOfALaterTermIsNotPassedOver(t *testing.T) {
	note := MachineNote{From: consensus.Place{ClusterID: 7, Term: 2, Index: 40}}
	for term, lacks := range map[uint64]bool{2: false, 3: true} {
		if got := note.Lacks(consensus.Cursor{ClusterID: 7, Term: term, Index: 38}); got != lacks {
			t.Errorf("restored to entry 40 of term 2, it lacks entry 38 of term %d: %v", term, got)
		}
	}
}

func TestASpareThatOnlyTheBackupHasSwappedInServesUntilTheNodesChange(t *testing.T) {
	network := chartertest.New(t.Name(), 1)
	region := network.WithSpares(network.Charter.Regions[0], 6, 7)
	notes := MachineNotes{6: {Node: 6, Epoch: region.Epoch, Founding: consensus.Founding{Restored: true, Founders: []consensus.NodeID{1, 2, 4, 5, 6}}}}
	if serving := notes.Serving(&region); !slices.Equal(serving, []charter.NodeID{1, 2, 4, 5, 6}) || len(notes.Founders(&region)) != 1 {
		t.Errorf("%v serve, and the founders are %v", serving, notes.Founders(&region))
	}
	region.Epoch++
	if serving := notes.Serving(&region); !slices.Equal(serving, []charter.NodeID{1, 2, 3, 4, 5}) || len(notes.Founders(&region)) != 0 {
		t.Errorf("after an amendment %v serve, and the founders are %v", serving, notes.Founders(&region))
	}
}
