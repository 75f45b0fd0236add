package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestADismissalOutlastsARollbackOfBothLedgerAndHomes(t *testing.T) {
	if knownbug.StillFails(t, "a-dismissal-goes-back-with-every-disk", `the dismissed follower is back`) {
		return
	}
	f := newFollowed(t)
	dismissed := f.followersKey()
	rollBack := f.snapshot()
	f.allow(2, charter.Key{})
	rollBack()
	if nodetest.CatchUp(t, f.Nodes[1]); f.Nodes[1].IsFollower(dismissed) {
		t.Error("the dismissed follower is back")
	}
}
