package node

import (
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/schedule"
	"kestrelsound.coop/islandline/order"
)

// lowOnRoom returns a replica whose disks are low, and two purses of one region.
func lowOnRoom(t *testing.T) (r *Replica, l *ledger.Ledger, purses []charter.AccountID) {
	network := ledgertest.New(2)
	for _, name := range []string{"cai", "dee"} {
		traveller := network.Ledgers[1].Member(name, 10)
		traveller.Order(order.LoadPurse{Region: 1, Amount: 10})
		network.Settle()
		purses = append(purses, traveller.In(network.Ledgers[0]).Account)
	}
	r = loneReplica(t)
	for _, m := range r.meters() {
		m.SetRoom(budget.Room{Low: true})
	}
	return r, network.Ledgers[0].Ledger, purses
}

func (r *Replica) poolLetsIn(l *ledger.Ledger, signed *order.Signed) bool {
	return r.poolWait(l, signed.Account) == 0 || r.reserveTakes(l, signed)
}

func TestOneTravellerCannotMakeTheOthersOfHisRegionWait(t *testing.T) {
	r, l, purses := lowOnRoom(t)
	payment := &order.Signed{Order: order.Order{Account: purses[1], Body: order.Pay{}}}
	for second := int64(0); second < 2*24*3600; second += 60 {
		for _, m := range r.meters() {
			m.Advance(1000 * second)
		}
		for _, greed := range []struct {
			body  order.Body
			bytes uint64
		}{{order.PayMany{}, 150 << 10}, {order.Pay{}, 1 << 10}} {
			signed := &order.Signed{Order: order.Order{Account: purses[0], Body: greed.body}}
			greedy := signerOf(l, signed, charter.Key{1})
			for _, share := range []budget.Share{budget.Accepted, budget.Refused} {
				for r.budgets.Wait(greedy, share) == 0 && r.poolLetsIn(l, signed) {
					r.chargePool(l, signed, share, greed.bytes)
					r.budgets.Charge(greedy, share, greed.bytes)
				}
			}
		}
		if !r.poolLetsIn(l, payment) {
			t.Fatalf("after %d s, a purse that has written nothing must wait", second)
		}
	}
	if r.poolWait(l, purses[0]) == 0 {
		t.Error("the shared budget was never spent")
	}
}

// A captured region has any number of purses that have written nothing.
func TestTheReserveForLightPursesRunsOutToo(t *testing.T) {
	r, l, purses := lowOnRoom(t)
	payment := &order.Signed{Order: order.Order{Account: purses[0], Body: order.Pay{}}}
	for written := 0; r.poolLetsIn(l, payment); written += 1 << 10 {
		r.chargePool(l, payment, budget.Accepted, 1<<10)
		if written > 32<<20 {
			t.Fatal("they have written more than the pool and the reserve hold")
		}
	}
}

func TestBatchesThatBeginWithAForgeryDoNotStandInItsVictimsLine(t *testing.T) {
	forgery, err := inTreasury(9, order.Pay{Amount: 1}).With(order.Signer{Key: fuzzed.Regions[1].Treasurer.Key()})
	if err != nil {
		t.Fatal(err)
	}
	wantTurnsBesideDecoys(t, forgery, "one router", "one router")
}

func TestBatchesThatBeginWithACopyDoNotStandInItsVictimsLine(t *testing.T) {
	wantTurnsBesideDecoys(t, treasuryPays(1, 1)[0], "here", "there")
}

// wantTurnsBesideDecoys has a rival queue batches that begin with an order in the victim's name.
func wantTurnsBesideDecoys(t *testing.T, decoy *order.Signed, victimsHost, rivalsHost string) {
	victim, rival := ticket{payer: payer{account: 1}}, ticket{payer: payer{account: 2}}
	hosts := map[ticket]string{victim: victimsHost, rival: rivalsHost}
	replica := loneReplica(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		for _, sender := range []ticket{rival, victim} {
			for range 50 {
				batch := &request{orders: treasuryPays(2, 1), places: []int{0, 1}, tickets: []ticket{victim, sender}, work: requestWork, done: make(chan struct{})}
				if sender == rival {
					batch.orders[0] = decoy
				}
				go n.proposeHeavy(WithCaller(t.Context(), hosts[sender]), batch)
			}
			synctest.Wait()
		}
		turns := 0
		for range 20 {
			r := <-n.proposed
			if r.tickets[1] == victim {
				turns++
			}
			r.apply()
			synctest.Wait()
		}
		if turns < 8 {
			t.Errorf("the victim has %d of the first 20 turns", turns)
		}
	})
}

func TestSlicesThatOnlyNameARegionDoNotStandInItsLine(t *testing.T) {
	replica := loneReplica(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		n.Cores = schedule.NewTurns(1)
		held, _ := n.Cores.Acquire(t.Context(), schedule.Job{})
		for range 50 {
			go n.screenInTurn(WithCaller(t.Context(), "a stranger"), nil)
		}
		synctest.Wait()
		go func() {
			// Like the junk, this job names no region.
			turn, _ := n.Cores.Acquire(t.Context(), importJob(0, 1))
			defer turn.Release()
			if ahead := n.Cores.Totals(schedule.Import).Done; ahead > 2 {
				t.Errorf("a courier's slice waited for %d of a stranger's", ahead)
			}
		}()
		synctest.Wait()
		held.Release()
		synctest.Wait()
	})
}

// What purses send abroad is charged many times over, so it would cost little room to do this.
func TestPursesCannotShrinkTheBudgetsOfMembers(t *testing.T) {
	r, l, purses := lowOnRoom(t)
	r.budgets.SetRoom(budget.Room{SpareBytes: 1 << 30})
	signerFor := func(account charter.AccountID) budget.Signer {
		return signerOf(l, &order.Signed{Order: order.Order{Account: account}}, charter.Key{1})
	}
	r.budgets.Charge(signerFor(charter.Treasury), budget.Accepted, 100<<20)
	r.budgets.Charge(signerFor(purses[0]), budget.Accepted, 2<<30)
	if wait := r.budgets.Wait(signerFor(charter.Treasury), budget.Accepted); wait > 0 {
		t.Errorf("the treasurer must wait %v", wait)
	}
}
