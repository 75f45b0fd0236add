package courier

import (
	"context"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// An uncopiedNode certifies nothing while its backup follower is away.
type uncopiedNode struct {
	Node
	away    *atomic.Bool
	refused *atomic.Int64
}

func (n uncopiedNode) Certify(ctx context.Context, streams ...certificate.Stream) ([]certificate.SignedCheckpoint, error) {
	if n.away.Load() {
		n.refused.Add(1)
		return nil, replica.ErrNotCopied
	}
	return n.Node.Certify(ctx, streams...)
}

func TestCargoThatWaitedForTheFollowerLeavesByItselfWithItsCancels(t *testing.T) {
	home, abroad := pair(t)
	var away atomic.Bool
	var refused atomic.Int64
	away.Store(true)
	home.reopenCouriers(func(n Node) Node { return uncopiedNode{n, &away, &refused} })
	home.export(abroad.ID, 2, noMemo)
	window(true, home, abroad)
	nodetest.Eventually(t, "the link to try twice", func(context.Context) bool { return refused.Load() >= 2 })
	home.Do(1, order.Cancel{Destination: abroad.ID, Index: 0}, home.Member(1))
	away.Store(false)
	home.awaitSettled()
	if paid := abroad.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled before it left, and the payee was paid %d", paid)
	}
}
