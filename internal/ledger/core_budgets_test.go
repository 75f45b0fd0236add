package ledger_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/limit/budget"
	"kestrelsound.coop/islandline/order"
)

func TestAFirmsLongestPaymentsFitInItsBudget300000Times(t *testing.T) {
	home := ledgertest.New(2).Ledgers[0]
	firm := home.Member("firm", 1000)
	for _, to := range []charter.Address{{Region: 1}, {Region: 2}, {Region: 1, Account: 99}} {
		before := home.Written()
		firm.Order(order.Pay{To: to, Amount: 1, DeliverBy: 1 << 45, Memo: strings.Repeat("m", order.MaxMemoBytes)})
		cost := home.Written() - before
		t.Logf("a payment to %v costs %d bytes", to, cost)
		if 300_000*cost > budget.DefaultShareBytes {
			t.Errorf("a payment to %v costs %d bytes", to, cost)
		}
	}
}

func TestAnOrderCostsAllThatItSendsAbroad(t *testing.T) {
	home := ledgertest.New(2).Ledgers[0]
	cost := func(member ledgertest.Member) uint64 {
		before := home.Written()
		member.Order(order.AddKey{Key: charter.NewSecret().Key()})
		return home.Written() - before
	}
	stayer, sailor := home.Member("stayer", 1), home.Member("sailor", 1)
	sailor.Order(order.LoadPurse{Region: 2, Amount: 1})
	if stayed, sailed := cost(stayer), cost(sailor); sailed < stayed+2*uint64(len(charter.Key{})) {
		t.Errorf("a new key costs %d bytes, and %d if both keys follow a purse", stayed, sailed)
	}
}

func TestARaisedBudgetIsInTheBooksAndNeverTheTreasurys(t *testing.T) {
	n := ledgertest.New(1)
	home := n.Ledgers[0]
	firm := home.Member("firm", 1)
	home.AsRegistrars(order.SetBudget{Account: firm.Account, Times: 7})
	reopened, err := ledger.Open(home.Books, n.Founding, 1, home.Balances())
	if err != nil {
		t.Fatal(err)
	}
	if got := reopened.Budget(firm.Account); got != 7 {
		t.Errorf("the firm has %d budgets", got)
	}
	if got := home.AsRegistrars(order.SetBudget{Times: 7}); got.Refusal != ledger.NotForTreasury {
		t.Errorf("for the treasury: %+v", got)
	}
}
