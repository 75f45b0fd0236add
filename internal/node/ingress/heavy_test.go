package ingress

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/order"
)

// idleLog and roomyHost panic at any call that these tests do not expect.
type (
	idleLog   struct{ Log }
	roomyHost struct{ Host }
)

func (idleLog) BatchDelay() time.Duration    { return 0 }
func (idleLog) Strained() bool               { return false }
func (roomyHost) RegionRoom() consensus.Room { return consensus.Ample }

func (roomyHost) BeginCredits() (end func())           { return func() {} }
func (roomyHost) AwaitKeepingUp(context.Context) error { return nil }

func configFor(t *testing.T, local *replica.Replica) Config {
	return Config{Replica: local, Log: idleLog{}, Host: roomyHost{}, Cores: schedule.NewCores(), Life: t.Context()}
}

// A stalled node has a log that takes proposals, and answers one only when the test says so.
type stalled struct {
	*Orders
	proposed chan proposed
}

type proposed struct {
	*request
	done func(any, error)
}

func (p proposed) apply() { p.done(make([]replica.Answer, len(p.orders)), nil) }

func stalledNode(t *testing.T, local *replica.Replica) stalled {
	log := make(chan proposed, maxOrdersInFlight)
	n := NewOrders(configFor(t, local), NewFreshness(local, consensus.Uptime))
	n.toLog = func(first *request, _ []byte, done func(any, error)) { log <- proposed{first, done} }
	n.freshness.Refresh(t.Context(), func(context.Context) error { return nil })
	return stalled{n, log}
}

func treasuryPays(count int, to charter.RegionID) (orders []*order.Signed) {
	for i := range count {
		orders = append(orders, replicatest.InTreasury(byte(i), order.Pay{To: charter.Address{Region: to}, Amount: 1}, replicatest.Network.Regions[1].Treasurer))
	}
	return orders
}

func TestALonePaymentGoesAheadOfAllButAWindowOfABatch(t *testing.T) {
	local, batch, lone := replicatest.Lone(t), treasuryPays(400, 2), treasuryPays(1, 1)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		go n.Submit(t.Context(), batch...)
		synctest.Wait()
		go n.Submit(t.Context(), lone...)
		synctest.Wait()
		if r := n.takeRequest(); r == nil || len(r.orders) != 1 || n.takeRequest() != nil {
			t.Error("the payment is not alone in its queue")
		}
		for left := len(batch); left > 0; synctest.Wait() {
			want, sent := min(left, fullLoad/exportWork), 0
			var inLog []proposed
			for range len(n.proposed) {
				inLog = append(inLog, <-n.proposed)
			}
			for _, p := range inLog {
				sent += len(p.orders)
				p.apply()
			}
			if left -= sent; sent != want {
				t.Fatalf("%d exports were on their way at once, and not %d", sent, want)
			}
		}
	})
}

func TestAPaymentGoesAheadOfAllButAWindowOfLoneCancels(t *testing.T) {
	local, payment := replicatest.Lone(t), treasuryPays(1, 1)
	var cancels []*order.Signed
	for i := range 250 {
		cancels = append(cancels, replicatest.InTreasury(byte(i), order.Cancel{Destination: 2, Index: uint64(i)}, replicatest.Network.Regions[1].Treasurer))
	}
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		life, end := context.WithCancel(t.Context())
		defer end()
		n.life = life
		for _, cancel := range cancels {
			go n.Submit(t.Context(), cancel)
		}
		synctest.Wait()
		go n.RunSlow()
		synctest.Wait()
		go n.Submit(t.Context(), payment...)
		synctest.Wait()
		if r := n.takeRequest(); r == nil || r.orders[0] != payment[0] || n.takeRequest() != nil {
			t.Error("the payment is not alone in its queue")
		}
		const perProposal = slowWork / cancelWork
		for left := len(cancels); left > 0; synctest.Wait() {
			var inLog []proposed
			for range len(n.proposed) {
				inLog = append(inLog, <-n.proposed)
			}
			if want := min((left+perProposal-1)/perProposal, fullLoad/slowWork); len(inLog) != want {
				t.Fatalf("%d proposals were on their way at once, and not %d", len(inLog), want)
			}
			for _, p := range inLog {
				p.done(make([]replica.Answer, min(left, perProposal)), nil)
				left -= min(left, perProposal)
			}
			if synctest.Wait(); n.admission.total.orders != left+1 {
				t.Fatalf("%d orders are unanswered, and not %d", n.admission.total.orders, left+1)
			}
		}
	})
}

func TestWhatIsStillWaitingWhenTimeIsUpIsBusyAndHoldsNoRoom(t *testing.T) {
	local, batch := replicatest.Lone(t), treasuryPays(400, 2)
	synctest.Test(t, func(t *testing.T) {
		n, sent := stalledNode(t, local), fullLoad/exportWork
		ctx, giveUp := context.WithCancel(t.Context())
		go func() {
			synctest.Wait()
			giveUp()
		}()
		for i, answer := range n.Submit(ctx, batch...) {
			if errors.Is(answer.Err, replica.ErrUnknown) != (i < sent) || errors.Is(answer.Err, replica.ErrBusy) != (i >= sent) {
				t.Fatalf("order %d got %v", i, answer.Err)
			}
		}
		if held := n.admission.total.orders; held != sent {
			t.Errorf("%d orders hold room, and %d were sent on", held, sent)
		}
	})
}

func TestABatchDoesNotWaitForANodeThatHasStopped(t *testing.T) {
	local, batch := replicatest.Lone(t), treasuryPays(400, 2)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		life, end := context.WithCancel(t.Context())
		n.life = life
		time.AfterFunc(time.Second, end)
		if last := n.Submit(t.Context(), batch...)[len(batch)-1]; !errors.Is(last.Err, replica.ErrBusy) {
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

func TestBatchesLeaveRoomForALoneCancelAndCancelsForAPayment(t *testing.T) {
	local, payment := replicatest.Lone(t), treasuryPays(1, 1)[0]
	cancel := replicatest.InTreasury(0, order.Cancel{Destination: 2}, replicatest.Network.Regions[1].Treasurer)
	synctest.Test(t, func(t *testing.T) {
		n, next := stalledNode(t, local), ticket{payer: payer{account: 1}}
		for n.admission.enter(payment, next, true) {
			next.payer.account++
		}
		go n.Submit(t.Context(), cancel)
		synctest.Wait()
		if n.takeFrom(n.slowQueue) == nil {
			t.Error("the cancel was turned away")
		}
		for n.admission.enter(cancel, next, false) {
			next.payer.account++
		}
		if !n.admission.enter(payment, next, false) {
			t.Error("the payment was turned away")
		}
	})
}

func TestOnlyABatchThatIsSlowToApplyTakesTheBulkLane(t *testing.T) {
	local := replicatest.Lone(t)
	for to, want := range map[charter.RegionID]consensus.Lane{1: consensus.Urgent, 2: consensus.Bulk} {
		orders := treasuryPays(proposalOrders, to)
		requests := stalledNode(t, local).admit(orders, make([]ticket, len(orders)), true, make([]replica.Answer, len(orders)))
		if got := requests[0].lane(func() consensus.Status { return consensus.Status{Ready: true} }); got != want {
			t.Errorf("payments to region %d take lane %d", to, got)
		}
		if requests[0].lane(func() (behind consensus.Status) { return }) != consensus.Urgent {
			t.Errorf("a node that is behind would keep payments to region %d waiting", to)
		}
	}
}

func TestPayersTakeTurnsAtTheSignaturesAndWhatWaitsTooLongIsBusy(t *testing.T) {
	local := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		put := func(account charter.AccountID) *request {
			r := n.admit(treasuryPays(1, 1), []ticket{{payer: payer{account: account}}}, false, make([]replica.Answer, 1))[0]
			n.queue.put(t.Context(), r)
			return r
		}
		var last *request
		for range 100 {
			last = put(1)
		}
		other := put(2)
		if first, second := n.takeRequest(), n.takeRequest(); first != other && second != other {
			t.Error("a payer waited behind all of another's orders")
		}
		<-time.After(queueTimeout + 1)
		if n.takeRequest() != nil || !errors.Is(last.answers[0].Err, replica.ErrBusy) || n.admission.total.orders != 2 {
			t.Errorf("the last got %v, and %d hold room", last.answers, n.admission.total.orders)
		}
	})
}

// With a small budget every account is near its limit, and a node catches up for that reason alone.
func TestANodeThatHasNotCaughtUpIsSureOfNoBudget(t *testing.T) {
	local := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		unsure := func() bool {
			return n.issueTickets(t.Context(), treasuryPays(1, 1), make([]replica.Answer, 1))[0].unsure
		}
		if unsure() {
			t.Error("a node that has just caught up would do so again")
		}
		time.Sleep(2 * MaxStaleness)
		if !unsure() {
			t.Error("a node that caught up long ago goes by what it has")
		}
		n.freshness.currentAt.Store(nil)
		if !unsure() {
			t.Error("a node that has just started goes by what it has")
		}
	})
}
