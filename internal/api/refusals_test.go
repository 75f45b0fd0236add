package api_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestALookUpNeverGivesARefusalThatOnlyOneNodeMade(t *testing.T) {
	r := start(t)
	odd := r.Nodes[1]
	alone := must(client.New(client.Config{Charter: odd.Charter(), Region: r.ID, Nodes: r.client.Nodes()[:1]}))(t)
	defer alone.Close()
	everything := r.Sign(alice, order.Pay{To: r.at(bob), Amount: r.account(alice).Balance}, r.Member(alice))
	payment := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice))
	nodetest.CatchUp(t, odd)
	var rejected error
	failed := odd.Store.Apply(odd.Store.Applied(), func(l *ledger.Ledger) { _, _, rejected = l.Apply(1, everything) })
	must(0, errors.Join(failed, rejected))(t)

	var paying sync.WaitGroup
	defer paying.Wait()
	paying.Go(func() { nodetest.Patient(r.Nodes[2]).Submit(r.ctx, payment) })
	nodetest.Eventually(t, "the receipt", func(ctx context.Context) bool {
		receipt, err := alone.Once().As(r.Member(alice)).Order(ctx, alice, payment.ID)
		if receipt.Refusal != "" {
			t.Fatalf("the others paid, and the odd node says %s", receipt.Refusal)
		}
		return err == nil
	})
}
