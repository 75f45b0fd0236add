package cli

import (
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
)

func TestANoteThatNamesNoBackupIsKnownByWhereItsRestoreEnded(t *testing.T) {
	note := machineNote{From: consensus.Place{ClusterID: 7, Term: 2, Index: 40}}
	for index, same := range map[uint64]bool{40: true, 41: false} {
		if got := note.isOf(consensus.Cursor{ClusterID: 7, Term: 2, Index: index, ChainIndex: 6}, nil); got != same {
			t.Errorf("restored to entry 40, it is of a backup that ends at %d: %v", index, got)
		}
	}
}
