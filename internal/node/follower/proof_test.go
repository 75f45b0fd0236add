package follower

import (
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
)

func TestTheFollowersEntryOutlastsARestartUntilItIsLookedUp(t *testing.T) {
	home := t.TempDir()
	start := func() *shownEntry {
		shown := new(shownEntry)
		shown.load(home)
		return shown
	}
	older, newer := consensus.Cursor{ClusterID: 7, Index: 8, Term: 2}, consensus.Cursor{ClusterID: 7, Index: 9, Term: 2, Hash: 1<<64 - 1}
	if err := start().keep(newer); err != nil {
		t.Fatal(err)
	}
	if start().forget(older); start().read() != newer {
		t.Errorf("after a restart it has %+v", start().read())
	}
	if start().forget(newer); start().read().Index != 0 {
		t.Error("it is kept after it was looked up")
	}
}
