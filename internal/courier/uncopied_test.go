package courier

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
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
	for _, n := range home.Nodes { // The node that answered need not be the one that keeps the link.
		nodetest.CatchUp(t, n)
	}
	away.Store(false)
	home.awaitSettled()
	if paid := abroad.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled before it left, and the payee was paid %d", paid)
	}
}

// A laggingNode's backup follower has only ever passed the checkpoints of the call before.
type laggingNode struct {
	Node
	withheld *sync.Map
}

func (n laggingNode) Certify(ctx context.Context, streams ...certificate.Stream) (earlier []certificate.SignedCheckpoint, err error) {
	signed, err := n.Node.Certify(ctx, streams...)
	if err != nil {
		return nil, err
	}
	for _, checkpoint := range signed {
		if last, found := n.withheld.Swap(checkpoint.Stream, checkpoint); found {
			earlier = append(earlier, last.(certificate.SignedCheckpoint))
		}
	}
	return earlier, replica.ErrNotCopied
}

func TestCargoLeavesUnderEarlierCheckpointsButNotAheadOfItsCancels(t *testing.T) {
	home, abroad := pair(t)
	var withheld sync.Map
	home.reopenCouriers(func(n Node) Node { return laggingNode{n, &withheld} })
	home.export(abroad.ID, 2, noMemo)
	nodetest.CatchUp(t, home.Nodes[1])
	nodetest.Eventually(t, "a checkpoint from before the cancel", func(ctx context.Context) bool {
		_, err := laggingNode{home.Nodes[1], &withheld}.Certify(ctx, certificate.Stream{Source: home.ID, Destination: abroad.ID, Kind: certificate.Exports})
		return errors.Is(err, replica.ErrNotCopied)
	})
	home.Do(1, order.Cancel{Destination: abroad.ID, Index: 0}, home.Member(1))
	window(true, home, abroad)
	home.awaitSettled()
	if paid := abroad.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled before it left, and the payee was paid %d", paid)
	}
}

// A delayedNode lets something happen while its first statement waits for the backup follower.
type delayedNode struct {
	Node
	meanwhile *atomic.Pointer[func()]
}

type ofTheLoad struct{}

func (n delayedNode) Statement(ctx context.Context) ([]byte, error) {
	statement, err := n.Node.Statement(ctx)
	if ctx.Value(ofTheLoad{}) != nil {
		if happen := n.meanwhile.Swap(nil); happen != nil {
			(*happen)()
		}
	}
	return statement, err
}

func TestALoadTakesACancelThatCameWhileItWaited(t *testing.T) {
	home, abroad := pair(t)
	var meanwhile atomic.Pointer[func()]
	home.reopenCouriers(func(n Node) Node { return delayedNode{n, &meanwhile} })
	abroad.reopenCouriers(patient)
	home.export(abroad.ID, 2, noMemo)
	cancel := func() { home.Do(1, order.Cancel{Destination: abroad.ID, Index: 0}, home.Member(1)) }
	meanwhile.Store(&cancel)
	var loaded bytes.Buffer
	nodetest.Eventually(t, "a load", func(ctx context.Context) bool {
		loaded.Reset()
		return home.couriers[1].Load(context.WithValue(ctx, ofTheLoad{}, true), &loaded, cargo.Wanted{}) == nil
	})
	mustTakeAll(t, abroad.couriers[1], loaded.Bytes(), 1)
}
