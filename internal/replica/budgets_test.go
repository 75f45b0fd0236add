package replica

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/limit/budget"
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
	for _, m := range r.Budgets.meters() {
		m.SetRoom(budget.Room{Low: true})
	}
	return r, network.Ledgers[0].Ledger, purses
}

func (b *Budgets) poolLetsIn(l *ledger.Ledger, signed *order.Signed) bool {
	return b.PoolWait(l, signed.Account) == 0 || b.ReserveTakes(l, signed)
}

func TestOneTravellerCannotMakeTheOthersOfHisRegionWait(t *testing.T) {
	r, l, purses := lowOnRoom(t)
	payment := &order.Signed{Order: order.Order{Account: purses[1], Body: order.Pay{}}}
	for second := int64(0); second < 2*24*3600; second += 60 {
		for _, m := range r.Budgets.meters() {
			m.Advance(1000 * second)
		}
		for _, greed := range []struct {
			body  order.Body
			bytes uint64
		}{{order.PayMany{}, 150 << 10}, {order.Pay{}, 1 << 10}} {
			signed := &order.Signed{Order: order.Order{Account: purses[0], Body: greed.body}}
			greedy := signerOf(l, signed, charter.Key{1})
			for _, share := range []budget.Share{budget.Accepted, budget.Refused} {
				for r.Budgets.accounts.Wait(greedy, share) == 0 && r.Budgets.poolLetsIn(l, signed) {
					r.Budgets.chargePool(l, signed, share, greed.bytes)
					r.Budgets.accounts.Charge(greedy, share, greed.bytes)
				}
			}
		}
		if !r.Budgets.poolLetsIn(l, payment) {
			t.Fatalf("after %d s, a purse that has written nothing must wait", second)
		}
	}
	if r.Budgets.PoolWait(l, purses[0]) == 0 {
		t.Error("the shared budget was never spent")
	}
}

// A captured region has any number of purses that have written nothing.
func TestTheReserveForLightPursesRunsOutToo(t *testing.T) {
	r, l, purses := lowOnRoom(t)
	payment := &order.Signed{Order: order.Order{Account: purses[0], Body: order.Pay{}}}
	for written := 0; r.Budgets.poolLetsIn(l, payment); written += 1 << 10 {
		r.Budgets.chargePool(l, payment, budget.Accepted, 1<<10)
		if written > 32<<20 {
			t.Fatal("they have written more than the pool and the reserve hold")
		}
	}
}

// What purses send abroad is charged many times over, so it would cost little room to do this.
func TestPursesCannotShrinkTheBudgetsOfMembers(t *testing.T) {
	r, l, purses := lowOnRoom(t)
	r.Budgets.accounts.SetRoom(budget.Room{SpareBytes: 1 << 30})
	signerFor := func(account charter.AccountID) budget.Signer {
		return signerOf(l, &order.Signed{Order: order.Order{Account: account}}, charter.Key{1})
	}
	r.Budgets.accounts.Charge(signerFor(charter.Treasury), budget.Accepted, 100<<20)
	r.Budgets.accounts.Charge(signerFor(purses[0]), budget.Accepted, 2<<30)
	if wait := r.Budgets.accounts.Wait(signerFor(charter.Treasury), budget.Accepted); wait > 0 {
		t.Errorf("the treasurer must wait %v", wait)
	}
}

func TestWhatPassesASpentPoolIsChargedToItsHomesCargo(t *testing.T) {
	r := loneReplica(t)
	r.Budgets.pools.SetRoom(budget.Room{Low: true})
	r.Budgets.cargo.SetRoom(budget.Room{Low: true})
	network := ledgertest.New(2)
	traveller := network.Ledgers[1].Member("cai", 10)
	traveller.Order(order.LoadPurse{Region: 1, Amount: 10})
	network.Settle()
	l := network.Ledgers[0].Ledger
	purse := traveller.In(network.Ledgers[0]).Account
	for _, step := range []struct {
		body    order.Body
		charged bool
	}{{order.SendHome{Region: 1}, false}, {order.Pay{}, false}, {order.SendHome{Region: 1}, true}} {
		r.Budgets.chargePool(l, &order.Signed{Order: order.Order{Account: purse, Body: step.body}}, budget.Accepted, 32<<20)
		if got := r.Budgets.cargo.MustWait(budget.Peer{Region: 2, Epoch: l.Charter().Region(2).Epoch}); got != step.charged {
			t.Errorf("after %T, that cargo must wait is %t", step.body, got)
		}
	}
}
