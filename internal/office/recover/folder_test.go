package recover

import (
	"testing"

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
