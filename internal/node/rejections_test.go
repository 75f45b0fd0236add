package node_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestARevokedKeyCannotWriteToTheLogWithoutEnd(t *testing.T) {
	if knownbug.StillFails(t, "a-revoked-key-writes-to-the-log-for-nothing", `the log has carried ten payrolls`) {
		return
	}
	region := foundWithBudget(t, 2, smallBudget)
	stolen := charter.NewSecret()
	region.Do(1, order.AddKey{Key: stolen.Key()}, region.Member(1))
	region.Do(1, order.RevokeKey{Key: stolen.Key()}, region.Member(1))
	rejected := 0
	for range 200 {
		wantBalance(t, region.Any(), 1, 1_000_000) // So the node is ready.
		answer := region.Any().Submit(nodetest.Patience(t), region.Sign(1, longPayroll(2), stolen))[0]
		// Only the log says this of a key that was once good.
		if errors.Is(answer.Err, ledger.ErrNotEntitled) {
			rejected++
		}
		if rejected == 10 {
			t.Fatal("the log has carried ten payrolls under a revoked key, each larger than the account's whole budget")
		}
	}
}
