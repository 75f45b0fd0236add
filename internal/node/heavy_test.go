package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/lobby"
	"kestrelsound.coop/islandline/order"
)

// stalledNode proposes nothing, so what is bound for the log stays in its queue.
func stalledNode(t *testing.T, replica *Replica) *Node {
	return &Node{
		Replica: replica, life: t.Context(), admission: newAdmission(),
		window: lobby.NewQueue(heavyWindow, maxOrdersInFlight), heavy: make(chan *request, heavyWindow), requests: make(chan *request, maxOrdersInFlight),
	}
}

func treasuryPays(count int, to charter.RegionID) (orders []*order.Signed) {
	for i := range count {
		orders = append(orders, inTreasury(byte(i), order.Pay{To: charter.Address{Region: to}, Amount: 1}, fuzzed.Regions[1].Treasurer))
	}
	return orders
}

func TestALonePaymentGoesAheadOfAllButAWindowOfABatch(t *testing.T) {
	replica, batch, lone := loneReplica(t), treasuryPays(400, 2), treasuryPays(1, 1)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		go n.Submit(t.Context(), batch...)
		synctest.Wait()
		go n.Submit(t.Context(), lone...)
		synctest.Wait()
		if len(n.requests) != 1 {
			t.Errorf("the payment is one of %d in its queue", len(n.requests))
		}
		for left := len(batch); left > 0; synctest.Wait() {
			want, sent := min(left, heavyWindow/exportWork), 0
			for range len(n.heavy) {
				r := <-n.heavy
				sent += len(r.orders)
				n.answer([]*request{r}, make([]Answer, len(r.orders)))
			}
			if left -= sent; sent != want {
				t.Fatalf("%d exports were on their way at once, and not %d", sent, want)
			}
		}
	})
}

func TestWhatIsStillWaitingWhenTimeIsUpIsBusyAndHoldsNoRoom(t *testing.T) {
	replica, batch := loneReplica(t), treasuryPays(400, 2)
	synctest.Test(t, func(t *testing.T) {
		n, sent := stalledNode(t, replica), heavyWindow/exportWork
		ctx, giveUp := context.WithCancel(t.Context())
		go func() {
			synctest.Wait()
			giveUp()
		}()
		for i, answer := range n.Submit(ctx, batch...) {
			if errors.Is(answer.Err, ErrUnknown) != (i < sent) || errors.Is(answer.Err, ErrBusy) != (i >= sent) {
				t.Fatalf("order %d got %v", i, answer.Err)
			}
		}
		if held := n.admission.total.orders; held != sent {
			t.Errorf("%d orders hold room, and %d were sent on", held, sent)
		}
	})
}

func TestABatchDoesNotWaitForANodeThatHasStopped(t *testing.T) {
	replica, batch := loneReplica(t), treasuryPays(400, 2)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		n.life, n.end = context.WithCancel(t.Context())
		time.AfterFunc(time.Second, n.end)
		if last := n.Submit(t.Context(), batch...)[len(batch)-1]; !errors.Is(last.Err, ErrBusy) {
			t.Errorf("the last order got %v", last.Err)
		}
	})
}

func TestBatchesLeaveRoomForALonePayment(t *testing.T) {
	a, signed := newAdmission(), treasuryPays(1, 1)[0]
	var next ticket
	for a.enter(signed, next, true) {
		next.payer.account++
	}
	if !a.enter(signed, next, false) {
		t.Error("the payment was turned away")
	}
}

func TestOnlyABatchThatIsSlowToApplyTakesTheBulkLane(t *testing.T) {
	replica := loneReplica(t)
	for to, want := range map[charter.RegionID]consensus.Lane{1: consensus.Urgent, 2: consensus.Bulk} {
		orders := treasuryPays(proposalOrders, to)
		requests := stalledNode(t, replica).admit(orders, make([]ticket, len(orders)), true, make([]Answer, len(orders)))
		if got := requests[0].lane(func() consensus.Status { return consensus.Status{Ready: true} }); got != want {
			t.Errorf("payments to region %d take lane %d", to, got)
		}
		if requests[0].lane(func() (behind consensus.Status) { return }) != consensus.Urgent {
			t.Errorf("a node that is behind would keep payments to region %d waiting", to)
		}
	}
}
