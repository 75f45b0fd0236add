package courier

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A behindNode's ledger lacks something until it next catches up.
type behindNode struct {
	Node
	apply func()
}

func (n behindNode) CatchUp(ctx context.Context) error {
	n.apply()
	return n.Node.CatchUp(ctx)
}

// hideCancel keeps a cancel of the first export out of every node's ledger, until one catches up while due holds.
func (i *island) hideCancel(to *island, due func() bool) {
	cancel := i.Sign(1, order.Cancel{Destination: to.ID, Index: 0}, i.Member(1))
	submit := sync.OnceFunc(func() { i.Submit(cancel) })
	i.reopenCouriers(func(n Node) Node {
		return behindNode{n, func() {
			if due() {
				submit()
			}
		}}
	})
}

func TestALinkSendsNoExportWhoseCancelItsNodeHasYetToApply(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 2, noMemo)
	home.hideCancel(away, func() bool { return true })
	window(true, home, away)
	home.awaitSettled()
	if paid := away.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled before it left, and the payee was paid %d", paid)
	}
}

func TestALoadWritesNoExportWhoseCancelItsNodeHasYetToApply(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 2, noMemo)
	var writing atomic.Bool
	home.hideCancel(away, writing.Load)
	loaded := &interrupted{by: func() { writing.Store(true) }}
	nodetest.Eventually(t, "a load", func(ctx context.Context) bool {
		loaded.Reset()
		return home.couriers[1].Load(ctx, loaded, cargo.Wanted{}) == nil
	})
	away.reopenCouriers(patient)
	mustTakeAll(t, away.couriers[1], loaded.Bytes(), 1)
}
