package node_test

import (
	"context"
	"errors"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// paidFromAbroad returns another region, whose member has sent 30 to the first account here.
func (f *followed) paidFromAbroad() *nodetest.Region {
	abroad := nodetest.Found(f.t, f.Network, 2)
	abroad.Populate(1, 100)
	abroad.Do(1, order.Pay{To: charter.Address{Region: 1, Account: 1}, Amount: 30}, abroad.Member(1))
	return abroad
}

func (f *followed) awaitAlarmOfAbsence() {
	for _, n := range f.Nodes {
		nodetest.Eventually(f.t, "the follower is missed", func(context.Context) bool { return n.CreditsWait() })
	}
}

func TestNoExportIsCreditedWhileTheFollowerIsAwayThoughItHasAllOfTheLog(t *testing.T) {
	f := newWitnessed(t)
	abroad := f.paidFromAbroad()
	exports := cut(t, abroad, f.Region, certificate.Exports)
	f.catchUp()
	nodetest.Eventually(t, "the export is turned away", func(ctx context.Context) bool {
		_, err := f.Nodes[2].Import(ctx, exports)
		if err == nil {
			t.Fatal("it was taken in")
		}
		return errors.Is(err, replica.ErrNotCopied)
	})
	wantBalance(t, f.Nodes[2], 1, 100)

	abroad.Do(1, order.Standing{Region: 1, Cap: 10, Low: 1, High: 5}, abroad.Member(1))
	if counts := carry(t, abroad, f.Region, certificate.Controls); counts.Control == 0 {
		t.Error("control records waited too")
	}
	f.whileFollowing(func() {
		nodetest.Eventually(t, "the export is taken in", func(ctx context.Context) bool {
			_, err := f.Nodes[2].Import(ctx, exports)
			return err == nil
		})
	})
	wantBalance(t, f.Nodes[2], 1, 130)
}

func TestExportsThatACapHeldWaitForTheFollowerToo(t *testing.T) {
	f := newWitnessed(t)
	abroad := f.paidFromAbroad()
	capAt := func(limit charter.Amount) (body order.Body) {
		nodetest.CatchUp(t, f.Nodes[1])
		f.ok(f.Nodes[1].ViewStale(func(view ledger.View) error {
			body = view.Replacing(order.SetCap{Source: 2, Cap: limit})
			return nil
		}))
		return body
	}
	f.whileFollowing(func() {
		f.Do(charter.Treasury, capAt(10), f.Network.Trustees[:2]...)
		if counts := carry(t, abroad, f.Region, certificate.Exports); counts.Waiting != 1 {
			t.Fatalf("under a cap of 10: %+v", counts)
		}
	})
	raise := f.Sign(charter.Treasury, capAt(50), f.Network.Trustees[:2]...)
	nodetest.Eventually(t, "the cap is raised", func(ctx context.Context) bool { return f.Nodes[1].Submit(ctx, raise)[0].Receipt.Time != 0 })
	f.awaitAlarmOfAbsence() // The leader has had many turns by then.
	wantBalance(t, f.Nodes[2], 1, 100)
	f.whileFollowing(func() {
		nodetest.Eventually(t, "the export is let in", func(context.Context) (in bool) {
			f.ok(f.Nodes[2].Store.Read(func(l *ledger.Ledger) { in = l.Balance(1) == 130 }))
			return in
		})
	})
}
