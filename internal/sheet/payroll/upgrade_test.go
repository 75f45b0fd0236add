package payroll_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// afterLevel2 returns the office of a saved beginning, once it has activated the newest level.
func afterLevel2(t *testing.T, name string) *office {
	o := newOffice(t, ledgertest.Saved(name).Network)
	o.payer.Region.Activate()
	return o
}

// misspelt is what a program of level 2 made of a file's local rows under --id.
func (o *office) misspelt() order.PayMany {
	return order.PayMany{Shares: []order.Share{
		{To: o.members["ann"].Account, Amount: 9_00, Memo: "Wagse"}, {To: o.members["bo"].Account, Amount: 19_00, Memo: "Wagse"},
	}}
}

func TestAnOldPayrollWithNoMarkHoldsRowsWhoseAmountAndMemoAreCorrected(t *testing.T) {
	o := afterLevel2(t, "Ann and Bo had misspelt wages, with no mark")
	o.network.Now += 80 * day
	o.pay("May", wages, "", similar, similar, due)
	o.hasPaid(9, 19, 0)
}

func TestAnOldPayrollWithNoMarkHoldsRowsOfHerPurse(t *testing.T) {
	purse := newOffice(t, ledgertest.Saved("Ann and Bo had misspelt wages, with no mark").Network).travel()
	purse.plan("May", wages, "", similar, similar, due)
}

func TestAnOldProposedRowAbroadHoldsItsPayee(t *testing.T) {
	o := afterLevel2(t, "nothing is paid")
	skerry, officers := o.payer.Region, o.network.Regions[1]
	o.payer.Pay(skerry.Treasury(), 1000_00)
	o.payer = skerry.Treasury()
	draft := skerry.Sign(charter.Treasury, order.Pay{To: o.members["cai"].Address(), Amount: 29_00, Memo: "Wagse"}).Order
	draft.ID, draft.NotAfter = order.NewDraftID(order.KindPay), o.network.Now+7*day
	approval, _ := draft.Sign(officers.Treasurer, officers.Registrars[0])
	o.waiting = []*order.Signed{approval}
	o.plan("May", wages, "", due, due, similar)

	o.network.Now += 6 * day
	skerry.Submit(approval)
	o.waiting = nil
	o.network.Now += 30 * day
	o.pay("May", wages, "", due, due, similar)
	o.hasPaid(0, 0, 29)
}

func TestABatchLongAfterTheUpgradeIsNoPayroll(t *testing.T) {
	o := afterLevel2(t, "nothing is paid")
	o.network.Now += 8 * day
	o.payer.Order(o.misspelt())
	o.pay("May", wages, "", due, due, due)
	o.hasPaid(19, 39, 30)
}

func TestAnOldSavedPayrollIsNotPaidAfterARunThatCorrectedEverySum(t *testing.T) {
	o := afterLevel2(t, "nothing is paid")
	o.pay("May", "ann,10,Wages", "")
	o.network.Now += day / 12
	if refusal := o.payer.Order(o.misspelt()).Refusal; refusal != ledger.NeedsRun {
		t.Errorf("the saved payroll is %s", refusal.Code())
	}
	o.payer.Order(order.PayMany{Shares: o.misspelt().Shares[1:]})
	o.hasPaid(10, 19, 0)
	o.network.Now += day / 24
	o.payer.Order(o.misspelt())
	o.hasPaid(19, 38, 0)
}

func TestAnOldPayrollOfOneRowHoldsItsPayeeThoughItsAmountAndMemoAreCorrected(t *testing.T) {
	o := afterLevel2(t, "Ann and Cai had misspelt wages, with no mark")
	o.network.Now += 80 * day
	o.pay("May", wages, "", similar, due, similar)
	o.hasPaid(9, 0, 29)
}

func TestAnOldPayrollWhoseOwnMemosEndInBracketsHoldsItsPayees(t *testing.T) {
	for _, story := range []struct {
		later charter.Time
		memo  string
		want  payroll.State
	}{{30 * day, "Wages[net]", similar}, {day, "Wages", similar}, {7 * day, "Wages", similar}, {91 * day, "Wages", due}} {
		o := afterLevel2(t, "Ann had 9 as Wagse[net]")
		o.network.Now += story.later
		o.plan("May", "ann,10,"+story.memo+" bo,20,"+story.memo, "", story.want, due)
	}
}
