package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

// Submit carries out orders, each at most once however often it is sent, and
// returns when their outcomes are on a majority of the region's disks.
func (n *Node) Submit(ctx context.Context, orders ...*order.Signed) []replica.Answer {
	if !n.takesOrders() {
		return allBusy(len(orders))
	}
	since := n.Standing()
	answers := n.orders.Submit(ctx, orders...)
	n.withhold(ctx, since, orders, answers)
	return answers
}

// SubmitEach is Submit for many senders' lone orders: see [ingress.Orders.SubmitEach].
func (n *Node) SubmitEach(ctx context.Context, orders []*order.Signed, deliver ingress.Delivery) {
	if !n.takesOrders() {
		for place := range orders {
			deliver([]int{place}, allBusy(1))
		}
		return
	}
	since, some := n.Standing(), make([]*order.Signed, 0, len(orders))
	n.orders.SubmitEach(ctx, orders, func(places []int, answers []replica.Answer) {
		some = some[:0]
		for _, place := range places {
			some = append(some, orders[place])
		}
		n.withhold(ctx, since, some, answers)
		deliver(places, answers)
	})
}

func (n *Node) takesOrders() bool { return !n.Unseconded() }

func allBusy(orders int) []replica.Answer {
	return slices.Repeat([]replica.Answer{{Err: replica.ErrBusy}}, orders)
}

// withhold is the two waits between an order's outcome and its answer: for a peer's digest, and sometimes for the follower.
func (n *Node) withhold(ctx context.Context, since Standing, orders []*order.Signed, answers []replica.Answer) {
	n.withholdUnseconded(ctx, since, orders, answers)
	n.WithholdUncopied(ctx, orders, answers)
}

// Import takes in one slice, or certificate, and returns when it is applied. It
// waits its turn behind other imports, and behind every payment.
func (n *Node) Import(ctx context.Context, raw []byte) (ledger.Counts, error) {
	counts, err := n.imports.Import(ctx, raw)
	if !n.noneCanRead(ctx, err) {
		return counts, err
	}
	// A slice with nothing new is opened only to look for a fork, which its stream's next new one would show too.
	if header, _ := certificate.Peek(raw); counts == (ledger.Counts{}) && n.hasReceived(header) {
		return ledger.Counts{Duplicates: int(header.Records.Len())}, nil
	}
	return counts, errAwaitsVolume
}

// errAwaitsVolume leaves some cargo for later, as a gap before it would, so that other cargo goes on.
var errAwaitsVolume = replica.Skipped(fmt.Errorf("%w: it needs a volume that no node in reach can read", ledger.ErrAwaitsGap))

func (n *Node) hasReceived(header certificate.Header) (has bool) {
	_ = n.ViewStale(func(view ledger.View) error { // If it cannot be read, the slice waits.
		received := view.Received(header.Checkpoint.Stream)
		has = received.Covers(header.Records)
		return nil
	})
	return has
}

// Notice takes in an amendment or a statement.
func (n *Node) Notice(ctx context.Context, raw []byte) error {
	err := n.notices.Notice(ctx, raw)
	if n.noneCanRead(ctx, err) {
		return errAwaitsVolume
	}
	return err
}

// startIngress needs consensus to have started.
func (n *Node) startIngress() {
	config := ingress.Config{Replica: n.Replica, Log: n.runner, Host: ingressHost{n}, Cores: n.Cores, Life: n.life}
	n.freshness = ingress.NewFreshness(n.Replica, n.config.uptime)
	n.orders = ingress.NewOrders(config, n.freshness)
	n.imports = ingress.NewImports(config)
	n.notices = ingress.NewNotices(config)
	// Signatures get half the cores, so that a crowd cannot starve the log.
	for range max(1, schedule.Cores()/2) {
		n.workers.Go(n.orders.Run)
	}
	n.workers.Go(n.orders.RunSlow)
	n.workers.Go(n.imports.Run)
}

// ingressHost is a running node's [ingress.Host].
type ingressHost struct{ *Node }

func (h ingressHost) RegionRoom() consensus.Room { return h.regionRoom() }

func (h ingressHost) IsOfLostHistory(ctx context.Context, err error) bool {
	absent, isAbsent := errors.AsType[volume.OutOfReach](err)
	return isAbsent && !absent.Archived && h.lacksOnlyWhatIsLost(ctx) || h.isBeyondRepair(ctx, err)
}
