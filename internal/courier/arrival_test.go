package courier

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestControlThatAwaitsOnlyALostVolumeIsSkippedAndToldFromOtherSkips(t *testing.T) {
	want := cargo.Delivery{Parcels: 1, Controls: 2, Early: 1, Unanswered: 1}
	if got, err := judge(cargo.Delivery{Parcels: 1, Controls: 2}, ingress.ErrAwaitsHistory); got != want || err != nil {
		t.Errorf("it is judged %+v (%v)", got, err)
	}
	for _, sent := range []cargo.Delivery{want, {Early: 1}} {
		if got, err := parseReceipt(encodeReceipt(sent)); got != sent || err != nil {
			t.Errorf("the receipt %+v is read as %+v (%v)", sent, got, err)
		}
	}
}

// A forgetfulNode leaves out all control records while lost is set, and keeps none.
type forgetfulNode struct {
	Node
	lost    *atomic.Bool
	leftOut *atomic.Int64
}

func (n forgetfulNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	header, _ := certificate.Peek(slice)
	if header.Checkpoint.Stream.Kind == certificate.Controls && n.lost.Load() {
		n.leftOut.Add(1)
		return ledger.Counts{}, ingress.ErrAwaitsHistory
	}
	return n.Node.Import(ctx, slice)
}

func TestALinkOffersACancelThatWasLeftOutAgainAndCarriesExportsMeanwhile(t *testing.T) {
	home, away := pair(t)
	var lost atomic.Bool
	var leftOut atomic.Int64
	lost.Store(true)
	away.reopenCouriers(func(n Node) Node { return forgetfulNode{n, &lost, &leftOut} })
	home.export(away.ID, 1, noMemo)
	drive := framesOf(home.load()) // Only an export that has arrived can be in a volume.
	nodetest.Eventually(t, "the drive to be unloaded", func(ctx context.Context) bool {
		_, err := away.leader().Unload(ctx, bytes.NewReader(drive))
		return err == nil
	})
	home.Do(1, order.Cancel{Destination: away.ID, Index: 0}, home.Member(1))
	window(true, home, away)
	nodetest.Eventually(t, "the link to offer the cancel four times", func(context.Context) bool { return leftOut.Load() >= 4 })
	home.export(away.ID, 2, noMemo)
	away.awaitBalance(purse + 3)
	lost.Store(false)
	home.awaitSettled()
}
