package courier

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// A crampedNode has no room for cargo while full is set.
type crampedNode struct {
	Node
	full *atomic.Bool
}

func (n crampedNode) HasSpareRoom() bool { return !n.full.Load() }

func (n crampedNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	if n.full.Load() {
		return ledger.Counts{}, ingress.ErrDiskFull
	}
	return n.Node.Import(ctx, slice)
}

func TestCargoThatFindsNoRoomComesAgainOverALinkThatStaysUp(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle := islands[0], islands[1]
	var full atomic.Bool
	full.Store(true)
	middle.reopenCouriers(func(n Node) Node { return crampedNode{n, &full} })
	west.export(middle.ID, 10, noMemo)
	west.export(3, 10, noMemo)
	window(true, west, middle)
	nodetest.Eventually(t, "both parcels to be turned away twice", func(context.Context) bool {
		return middle.leader().Status().Taken.OverQuota >= 4
	})
	if held := middle.leader().spool.Bytes(); held > 0 {
		t.Errorf("it keeps %d bytes for another region", held)
	}
	middle.export(west.ID, 3, noMemo)
	west.awaitBalance(purse - 20 + 3)

	full.Store(false)
	middle.awaitBalance(purse + 10 - 3)
	middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: 3, Kind: certificate.Exports}, 9)
}
