package courier

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A crowdedNode has no room for control records while full is set.
type crowdedNode struct {
	Node
	full       *atomic.Bool
	turnedAway *atomic.Int64
}

func (n crowdedNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	header, _ := certificate.Peek(slice)
	if header.Checkpoint.Stream.Kind == certificate.Controls && n.full.Load() {
		n.turnedAway.Add(1)
		return ledger.Counts{}, node.ErrDiskFull
	}
	return n.Node.Import(ctx, slice)
}

// Room comes back just after each try of the cancel, which is the worst time.
func TestAnExportDoesNotPassItsCancelThatFoundNoRoom(t *testing.T) {
	home, away := pair(t)
	var full atomic.Bool
	var turnedAway atomic.Int64
	full.Store(true)
	away.reopenCouriers(func(n Node) Node { return crowdedNode{n, &full, &turnedAway} })
	home.export(away.ID, 2, noMemo)
	home.Do(1, order.Cancel{Destination: away.ID, Index: 0}, home.Member(1))

	drive := framesOf(home.load())
	nodetest.Eventually(t, "the drive to be unloaded", func(ctx context.Context) bool {
		_, err := away.leader().Unload(ctx, bytes.NewReader(drive))
		return err == nil
	})
	if paid := away.balance() - purse; paid > 0 {
		t.Fatalf("the drive paid %d, though its cancel was turned away", paid)
	}
	turnedAway.Store(0)
	window(true, home, away)
	nodetest.Eventually(t, "the link to try the cancel twice", func(context.Context) bool { return turnedAway.Load() >= 2 })
	full.Store(false)
	home.awaitSettled()
	if paid := away.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled before it left, and the payee was paid %d", paid)
	}
}
