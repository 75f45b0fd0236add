package node

import (
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestOneTravellerCannotMakeTheOthersOfHisRegionWait(t *testing.T) {
	if knownbug.StillFails(t, "one-traveller-spends-the-shared-budget", `a purse that has written nothing must wait`) {
		return
	}
	network := ledgertest.New(2)
	var purses []charter.AccountID
	for _, name := range []string{"cai", "dee"} {
		traveller := network.Ledgers[1].Member(name, 10)
		traveller.Order(order.LoadPurse{Region: 1, Amount: 10})
		network.Settle()
		purses = append(purses, traveller.In(network.Ledgers[0]).Account)
	}
	l := network.Ledgers[0].Ledger
	r := loneReplica(t)
	r.budgets.SetTight(true)
	r.purseBudgets.SetTight(true)

	const payrollBytes = 150 << 10
	payroll := &order.Signed{Order: order.Order{Account: purses[0], Body: order.PayMany{}}}
	greedy := signerOf(l, payroll, charter.Key{1})
	for _, share := range []budget.Share{budget.Accepted, budget.Refused} {
		for r.budgets.Wait(greedy, share) == 0 && r.poolWait(l, purses[0]) == 0 {
			r.budgets.Charge(greedy, share, payrollBytes)
			r.chargePool(l, payroll, share, payrollBytes)
		}
	}
	if wait := r.poolWait(l, purses[1]); wait > 0 {
		t.Errorf("a purse that has written nothing must wait %v", wait)
	}
}

func TestBatchesThatBeginWithAForgeryDoNotStandInItsVictimsLine(t *testing.T) {
	if knownbug.StillFails(t, "a-forger-joins-an-honest-senders-line", `the victim has \d of the first 20 turns`) {
		return
	}
	victim, forger := ticket{payer: payer{account: 1}}, ticket{payer: payer{account: 2}}
	forgery, err := inTreasury(9, order.Pay{Amount: 1}).With(order.Signer{Key: fuzzed.Regions[1].Treasurer.Key()})
	if err != nil {
		t.Fatal(err)
	}
	replica := loneReplica(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		for _, sender := range []ticket{forger, victim} {
			for range 50 {
				batch := &request{orders: treasuryPays(2, 1), places: []int{0, 1}, tickets: []ticket{victim, sender}, work: requestWork, done: make(chan struct{})}
				if sender == forger {
					batch.orders[0] = forgery
				}
				go n.proposeHeavy(t.Context(), batch)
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
