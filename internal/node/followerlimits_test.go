package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestARollbackToBeforeTheFirstOrderRaisesAnAlarm(t *testing.T) {
	if knownbug.StillFails(t, "a-rollback-to-before-the-first-order-raises-no-alarm", `every order is forgotten, and no alarm says so`) {
		return
	}
	f := foundUnfollowed(t, charter.NewestLevel)
	nodetest.CatchUp(t, f.Nodes[1])
	rollBack := f.snapshot()
	f.Populate(2, 100)
	f.allow(1, charter.NewSecret().Key())
	follower, sealed := f.presentGrant()
	rollBack()
	if f.show(follower, sealed); !raises(f.Nodes[1], "backup_contradicted") {
		t.Error("every order is forgotten, and no alarm says so")
	}
}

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
