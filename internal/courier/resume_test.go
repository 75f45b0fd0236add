package courier

import (
	"context"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// cutEvery hangs up on one island's calls to another, until the test ends.
func cutEvery(period time.Duration, from, to *island) {
	ctx, called := to.t.Context(), to.leader()
	go func() {
		for rest(ctx, period) {
			called.mu.Lock()
			if p := called.peers[from.ID]; p != nil && p.hangUp != nil {
				p.hangUp()
			}
			called.mu.Unlock()
		}
	}()
}

func TestAParcelLongerThanAnyCallArrivesInParts(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3000, randomMemo) // Over 50 KB.
	interpose(home, away, func() int64 { return 12_000 })
	window(true, home, away)
	away.awaitBalance(purse + 3000)
	nodetest.Eventually(t, "the parcel to be counted", func(context.Context) bool { return away.taken().Parcels > 0 })
	// The newest record may follow in a parcel of its own, once for each call.
	if taken := away.taken(); taken.Parcels-taken.Duplicates != 1 || taken.Skipped() > 0 {
		t.Errorf("want one whole parcel, and got %+v", taken)
	}
}

func TestALinkThatKeepsBreakingStillCarriesCargoToARelay(t *testing.T) {
	t.Parallel()
	const relayAfter = 6 * time.Second
	islands := archipelago(t, 2, 3, Config{RelayAfter: relayAfter})
	west, middle := islands[0], islands[1]
	west.export(3, 1, noMemo)
	cutEvery(relayAfter/12, west, middle)
	window(true, west, middle)
	middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: 3}, 0)
}

// A watchedNode calls a function whenever its courier cuts a slice.
type watchedNode struct {
	Node
	onCut func()
}

func (n watchedNode) Cut(under certificate.SignedCheckpoint, want certificate.Interval) ([]byte, uint64, error) {
	n.onCut()
	return n.Node.Cut(under, want)
}

func TestACancelOvertakesItsExportOnALiveLink(t *testing.T) {
	const exports = certificate.MaxRecords + 1
	home, away := pair(t)
	home.export(away.ID, exports, noMemo)
	firstCut, cancelled := make(chan struct{}), make(chan struct{})
	announce := sync.OnceFunc(func() { close(firstCut) })
	home.reopenCouriers(func(node Node) Node {
		return watchedNode{node, func() {
			announce()
			select {
			case <-cancelled:
				_ = patient(node).CatchUp(t.Context())
			case <-t.Context().Done():
			}
		}}
	})
	window(true, home, away)
	<-firstCut // Both parcels have their checkpoint, and the second has yet to leave.
	home.Do(1, order.Cancel{Destination: away.ID, Index: exports - 1}, home.Member(1))
	close(cancelled)

	home.awaitSettled()
	if balance := home.balance(); balance != purse-exports+1 {
		t.Errorf("the payer has %d, so the cancel lost", balance)
	}
}
