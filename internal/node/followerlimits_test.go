package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestADismissalOutlastsARollbackOfBothLedgerAndHomes(t *testing.T) {
	if knownbug.StillFails(t, "a-dismissal-goes-back-with-every-disk", `the dismissed follower is back`) {
		return
	}
	f := newFollowed(t)
	dismissed, sealed := f.presentGrant()
	rollBack := f.snapshot()
	f.allow(2, charter.Key{})
	rollBack()
	if f.show(dismissed, sealed); f.Nodes[1].IsFollower(dismissed) {
		t.Error("the dismissed follower is back")
	}
}
