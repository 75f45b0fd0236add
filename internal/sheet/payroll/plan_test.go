package payroll_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

const (
	wages = "ann,10,Wages bo,20,Wages cai,30,Wages"

	due, paid, onItsWay, waiting         = payroll.Due, payroll.Paid, payroll.OnItsWay, payroll.Waiting
	similar, skipped, refunded, returned = payroll.Similar, payroll.Skipped, payroll.Refunded, payroll.Returned
)

func pieces(payee string, count int) string {
	var rows strings.Builder
	for i := range count {
		fmt.Fprintf(&rows, "%s,1,Piece-%d ", payee, i)
	}
	return rows.String()
}

func TestAnOrderInDoubtMayLandAtAnyMomentOfTheNextRun(t *testing.T) {
	rows := pieces("ann", 1030) + pieces("bo", 1020) + pieces("cai", 5)
	for lands := range 9 {
		o := newOffice(t, ledgertest.New(2))
		first := o.plan("May", rows, "").Parts
		o.send(first[0])
		reads := 0
		o.beforeRead = func() {
			if reads++; reads == lands {
				o.send(first[1])
			}
		}
		o.send(o.plan("may", rows, payroll.PaySimilar).Parts...)
		for _, part := range first {
			o.send(part)
		}
		o.beforeRead = func() {}
		o.pay("MAY.", rows, "")
		o.hasPaid(1030, 1020, 5)
	}
}

func TestASavedOrderPaysNothingOnceAColleagueHasPaid(t *testing.T) {
	for _, his := range [][2]string{
		{"May", "ann,10,Wages"}, {"May", "ann,1,Bonus ann,10,Wages"}, {"May", "ann,11,Pay"},
		{"May", "bo,10,Wages"}, // The address was wrong.
		{"2031-05", "ann,10,Wages"},
	} {
		o := newOffice(t, ledgertest.New(2))
		saved := o.plan("May", "ann,10,Wages", "").Parts
		o.pay(his[0], his[1], "", due)
		if refusal := o.send(saved...); refusal != ledger.AlreadyRun {
			t.Errorf("after %q, the saved order is %s", his, refusal.Code())
		}
	}
}

func TestACorrectedRowIsNeitherPaidAgainNorCalledPaid(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.pay("May", "ann,10,April", "", due)
	for _, corrected := range []string{"ann,10,May", "ann,11,April", "ann,11,Nets", "bo,10,April"} {
		o.pay("May", corrected+" cai,7,Late", "", similar, due)
	}
	o.hasPaid(10, 0, 0)
	o.pay("May", "ann,10,May cai,7,Late", payroll.SkipSimilar, skipped, due)
	for range 2 {
		o.pay("May", "ann,10,Overtime", payroll.PaySimilar)
	}
	o.pay("May", "ann,10,april ann,10,Overtime ann,10,Travel cai,7,Late", "", paid, paid, due, onItsWay)
	o.hasPaid(30, 0, 7)
}

func TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.pay("January 2027", wages, "", due, due, due)
	o.network.Now += 5 * day
	o.pay("2027-01", wages, "", similar, similar, similar)
	o.pay("2027-01", "ann,10,Pay bo,21,Wages", "", similar, similar)
	o.network.Now += 2 * day
	o.pay("week 2", wages, "", due, due, due)
	o.hasPaid(20, 40, 60)
}

func TestAPayeeOfAnotherRunIsHeldForSixDaysWhateverHerSumAndMemo(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.pay("May", "ann,10,Wages cai,30,Wages", "")
	o.network.Now += 5 * day
	o.pay("May corrected", "ann,11,Pay bo,21,Pay cai,31,Pay", "", similar, due, similar)
	o.plan("May corrected", "ann,10,Wages ann,1,Bonus", "", similar, similar)
	o.hasPaid(10, 0, 30)
	o.network.Now += 2 * day
	o.plan("week 2", "ann,11,Pay", "", due)
}

func TestARunHoldsItsPayeesThoughAThousandOrdersHaveFollowedIt(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.pay("May", "ann,10,Wages", "")
	for i := range uint64(client.MaxPage) {
		o.send(order.PayRun{Run: fmt.Sprint("catch ", i), Follows: i + 1, Rows: []order.RunRow{{To: o.members["bo"].Address(), Amount: 1}}})
	}
	o.plan("May corrected", "ann,11,Pay", "", similar)
}

func TestANameThatDiffersOnlyInMarksAndSpacesHoldsWhatTheRunItselfWould(t *testing.T) {
	for _, story := range []struct {
		first, second string
		want          payroll.State
	}{
		{"pay-out 2031-05", "payout 2031-05", similar}, {"wages203105", "Wages 2031/05", similar}, {"w 05", "w05", similar},
		{"nets+tar", "nets, tar", similar}, {"week 1", "week 10", due}, {"2031-01", "2031-10", due},
	} {
		o := newOffice(t, ledgertest.New(2))
		o.pay(story.first, "ann,10,Wages", "")
		o.network.Now += 80 * day
		for _, rows := range []string{"ann,10,Wages", "ann,11,Pay", "bo,10,Wages"} {
			o.plan(story.second, rows+" cai,7,Late", "", story.want, due)
		}
		o.network.Now += 11 * day
		o.plan(story.second, wages, "", due, due, due)
	}
}

func TestLastYearsNameIsRefusedAndNotShownAsPaid(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.pay("March", wages, "")
	o.network.Now += 365 * day
	if _, _, err := o.try("March", wages, payroll.Payer{}); !strings.Contains(fmt.Sprint(err), "began 365 days ago") {
		t.Errorf("planning gives %v", err)
	}
	o.members["ann"].Pay(o.payer, 1_00)
	o.network.Now -= 365 * day // The clocks were wrong.
	o.pay("March", wages, "", paid, paid, onItsWay)
}

func TestARowThatCameBackIsDueUnaskedOnlyIfNobodyChoseThat(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	ann, bo, cai := o.members["ann"], o.members["bo"], o.members["cai"]
	rows := wages + " cai,40,Boat"
	o.pay("May", rows, "")
	lines := o.payer.Region.Books.Postings(o.payer.Account)
	o.payer.Order(order.Cancel{Destination: 2, Index: lines[len(lines)-1].Index})
	o.network.Settle()
	ann.Order(order.Refund{Posting: 1, Amount: 10_00})
	bo.Order(order.Refund{Posting: 1, Amount: 1_00})
	cai.Order(order.Refund{Posting: 1, Amount: 30_00})
	o.hasPaid(0, 19, 0)
	o.pay("May", rows, "", refunded, paid, refunded, refunded)
	o.hasPaid(0, 19, 0)

	cai.Region.AsRegistrars(order.Close{Account: cai.Account})
	o.pay("May", rows, payroll.PaySimilar, due, paid, due, due)
	o.hasPaid(10, 19, 0)
	o.pay("May", rows, "", paid, paid, returned, returned)
	o.pay("May", rows, "", paid, paid, onItsWay, onItsWay)
}

func TestAPayrollThatLevel2HalfPaidIsFinishedOnce(t *testing.T) {
	for _, label := range []string{"", " [2031-05]"} {
		o := afterLevel2(t, "Bo had his wages 110 days ago, and Ann hers 20 days ago"+label)
		skerry := o.payer.Region
		payAsLevel2 := func(payee string, amount charter.Amount, memo string) ledger.Refusal {
			part := skerry.Sign(o.payer.Account, order.PayMany{Shares: []order.Share{{To: o.members[payee].Account, Amount: amount, Memo: memo}}}).Order
			part.ID = order.NewID().AsPayroll()
			signed, _ := part.Sign(o.payer.Secret)
			receipt, _, _ := skerry.Submit(signed)
			return receipt.Refusal
		}
		o.pay("2031-05", wages, "", similar, due, due)
		o.pay("2031-05", "ann,11,Wages bo,20,Wages", "", similar, due)
		o.pay("2031-05", "ann,10,Pay bo,20,Pay", "", similar, due)
		o.pay("2031-05", wages, payroll.SkipSimilar, skipped, due, due)
		o.pay("2031-05", wages, payroll.SkipSimilar, skipped, paid, onItsWay)
		if refusal := payAsLevel2("bo", 20_00, "Wages"+label); refusal != ledger.NeedsRun {
			t.Errorf("the old program wakes, and its order is %s", refusal.Code())
		}
		o.hasPaid(10, 40, 30)
	}
}

func TestARowThatWasPaidByHandIsNotPaidAgain(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.payer.Order(order.Pay{To: o.members["cai"].Address(), Amount: 30_00, Memo: "wages"})
	o.pay("", "ann,10,Wages", "", due)
	o.network.Now += 30 * day
	o.pay("", "ann,10,Wages", "", similar)
	o.pay("May", wages, "", similar, due, similar)
	o.hasPaid(10, 0, 30)
	o.pay("May", wages, payroll.SkipSimilar, skipped, due, skipped)
	o.network.Now += 89 * day
	o.pay("May", wages, payroll.SkipSimilar, skipped, paid, skipped)
}

func TestALateRowEndsNoProposal(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	skerry, officers := o.payer.Region, o.network.Regions[1]
	o.payer.Pay(skerry.Treasury(), 1000_00)
	o.payer = skerry.Treasury()
	draft := skerry.Sign(charter.Treasury, o.plan("May", "ann,10,Wages cai,30,Wages", "").Parts[0]).Order
	draft.ID = order.NewDraftID(order.KindPayRun)
	approval, _ := draft.Sign(officers.Treasurer, officers.Registrars[0])
	o.waiting = []*order.Signed{approval}

	o.pay("May", wages, "", waiting, due, waiting)
	if corrected, _, _ := o.try("May", "ann,11,Wages", payroll.Payer{}); corrected.Rows[0].Like.State != waiting {
		t.Errorf("a row that was only proposed is %s", corrected.Rows[0].Like.State)
	}
	if o.plan("May", wages+" ann,1,Late", "").Obstacle == nil {
		t.Error("a payee may be paid while her other row waits")
	}
	skerry.Submit(approval)
	o.pay("May", wages+" ann,1,Late", "", paid, paid, onItsWay, due)
	o.hasPaid(11, 20, 30)
}

func TestProposalsShareNoPayeeAndEachFitsAnOrder(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	_, plan, err := o.try("May", pieces("ann", 5000)+pieces("bo", 5000)+pieces("cai", 900), payroll.Payer{Proposes: true})
	if err != nil || len(plan.Parts) != 2 || len(plan.Parts[0].Rows) != 5000 {
		t.Fatalf("there are %d parts: %v", len(plan.Parts), err)
	}
	part := order.Order{Region: 1, ID: order.NewID(), Body: plan.Parts[1]}
	if _, err := part.With(); err == nil {
		t.Error("so many rows can be paid with no proposal")
	}
	part.ID = order.NewDraftID(order.KindPayRun)
	if _, err := part.With(); err != nil {
		t.Error(err)
	}
}

func TestRowsAbroadAreInDoubtSoonAfterARestore(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	isInDoubt := func(rows string) bool { return o.plan("June", rows, "").Doubt != "" }
	o.members["cai"].Region.AsRegistrars(order.Close{Account: o.members["cai"].Account})
	o.pay("April", wages, "")
	o.network.Settle()
	o.network.Now += 30 * day
	if isInDoubt(wages) {
		t.Error("there is doubt with no restore")
	}
	skerry := o.payer.Region
	skerry.PutUpFence()
	skerry.NumberFence(1)
	skerry.Unload([][]byte{o.network.NewGeneration(1)})
	skerry.AsTrustees(order.Reconcile{Fence: skerry.Fence().Number})
	skerry.MarkReconciled()
	if !isInDoubt(wages) || isInDoubt("ann,10,Wages") {
		t.Error("after a restore, it is not just the rows abroad that are in doubt")
	}
	if o.plan("April", wages, "", paid, paid, returned).Doubt == "" {
		t.Error("a row that came back, and may have been sent again, is not in doubt")
	}
	o.pay("May", wages, "")
	if o.network.Now += 24 * day; !isInDoubt(wages) {
		t.Error("the doubt has ended early")
	}
	if o.network.Now += 100 * day; isInDoubt(wages) {
		t.Error("the doubt never ends")
	}
}

func TestNoPartIsSentWhileARowWaitsForReconciliation(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	skerry := o.payer.Region
	skerry.PutUpFence()
	skerry.NumberFence(1)
	skerry.Unload([][]byte{o.network.NewGeneration(1)})
	skerry.AsTrustees(order.Reconcile{Fence: skerry.Fence().Number})
	const local = "ann,10,Wages bo,20,Wages"
	const whole = local + " cai,30,Wages"
	if obstacle := o.plan("June", whole, "").Obstacle; obstacle == nil || obstacle.Code != client.CodeUnreconciled {
		t.Fatal("the obstacle is", obstacle)
	}
	if obstacle := o.plan("June", local, "").Obstacle; obstacle != nil {
		t.Fatal(obstacle)
	}
	o.pay("June", local, "")
	skerry.MarkReconciled()
	if obstacle := o.plan("June", whole, "").Obstacle; obstacle != nil {
		t.Fatal(obstacle)
	}
	o.pay("June", whole, "", paid, paid)
	o.hasPaid(10, 20, 30)
}

func TestAFileIsNotReadForACallerWhoHasGone(t *testing.T) {
	network := ledgertest.New(1).Charter
	ctx, hangUp := context.WithCancel(t.Context())
	hangUp()
	file := network.FormatAddress(charter.Address{Region: 1, Account: 2}) + ",1"
	if _, err := payroll.Read(ctx, payroll.File{Content: []byte(file)}, "May", network, network.ParseAddress); !errors.Is(err, context.Canceled) {
		t.Errorf("reading gives %v", err)
	}
}

func TestARefundIsNotCalledAPaidRow(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	cai := o.members["cai"]
	o.payer.Pay(cai, 50_00)
	o.network.Settle()
	cai.Pay(o.payer, 50_00)
	o.network.Settle()
	o.payer.Order(order.Refund{Posting: o.payer.Region.Books.Posted(o.payer.Account), Amount: 30_00, Memo: "Wages"})
	o.plan("May", wages, "", due, due, similar)
}

func TestAPayrollIsNotPaidAgainUnderASecondName(t *testing.T) {
	if knownbug.StillFails(t, "a-payroll-under-a-second-name-is-paid-again", "ann has 2000, want 1000") {
		return
	}
	o := newOffice(t, ledgertest.New(2))
	o.pay("May", wages, "")
	o.network.Now += 7 * day
	o.pay("2031-05", wages, "")
	o.hasPaid(10, 20, 30)
}

func TestARunThatHomeHasPaidIsNotPaidAgainFromAPurse(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.pay("May", wages, "")
	o.network.Now += 30 * day
	o.travel().pay("May", wages, "", similar, similar, similar)
	o.hasPaid(10, 20, 30)
}

func TestARunThatAPurseBeganIsFinishedAtHome(t *testing.T) {
	o := newOffice(t, ledgertest.NewAtLevel3(2))
	o.travel().pay("May", "ann,9,Pay cai,30,Wages", "")
	o.network.Now += 30 * day
	o.pay("May", wages, payroll.SkipSimilar, skipped, due, skipped)
	o.hasPaid(9, 20, 30)
	if doubt := o.plan("June", wages, "", due, similar, due).Doubt; doubt != "" {
		t.Error(doubt)
	}
	if o.others[0].Books = nil; o.plan("May", wages, "").Doubt == "" {
		t.Error("there is no doubt, though the purse cannot be read")
	}
}

func TestHomeAndAPurseThatPlanARunAtOncePayItOnce(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	purse := o.travel()
	atHome, abroad := o.plan("May", wages, "").Parts, purse.plan("May", wages, "").Parts
	if refusal := purse.send(abroad...); refusal != ledger.NotForVisitors {
		t.Errorf("the purse's order is %s", refusal.Code())
	}
	o.send(atHome...)
	o.hasPaid(10, 20, 30)
}

func TestAPurseIsToldToPayFromHomeThoughItsLedgerWouldLetIt(t *testing.T) {
	purse := newOffice(t, ledgertest.NewAtLevel3(2)).travel()
	if obstacle := purse.plan("May", wages, "").Obstacle; obstacle == nil || !strings.Contains(obstacle.Detail, purse.home) {
		t.Errorf("the obstacle is %v", obstacle)
	}
}

func TestAPursePaysARunOnceAtLevel3(t *testing.T) {
	o := newOffice(t, ledgertest.NewAtLevel3(2))
	o.payer.Order(order.LoadPurse{Region: 2, Amount: 200_00})
	o.network.Settle()
	o.payer = o.payer.In(o.network.Ledgers[1])
	o.pay("May", wages, "", due, due, due)
	o.pay("May", wages, "", onItsWay, onItsWay, paid)
	o.hasPaid(10, 20, 30)
}

func TestAnOldSavedPayrollIsNotPaidAfterItsRun(t *testing.T) {
	o := afterLevel2(t, "nothing is paid")
	skerry := o.payer.Region
	saved := skerry.Sign(o.payer.Account, order.PayMany{Shares: []order.Share{{To: o.members["ann"].Account, Amount: 10_00, Memo: "Wages"}}}, o.payer.Secret)
	o.pay("May", wages, "")
	skerry.Submit(saved)
	o.hasPaid(10, 20, 30)
}

func TestAnOldPayrollIsNotPaidAgainWithMostMemosCorrected(t *testing.T) {
	o := afterLevel2(t, "Ann had misspelt wages 8 days ago, and Bo a bonus 4 days ago")
	o.pay("May", wages, "", similar, similar, due)
	o.hasPaid(10, 7, 0)
	o.pay("May", "bo,20,Wages cai,30,Wages", payroll.PaySimilar)
	o.hasPaid(10, 27, 30)
}

func TestAnyPayrollWithNoNameHoldsItsPayeesForNinetyDays(t *testing.T) {
	for _, name := range ledgertest.SavedNames("Ann had 9 and 1") {
		o := afterLevel2(t, name)
		o.network.Now += 10 * day
		o.pay("Bonus", "ann,3,Bonus", payroll.PaySimilar)
		o.network.Now += 79 * day
		o.plan("May", wages, "", similar, due, due)
		o.network.Now += 2 * day
		o.plan("August", wages, "", due, due, due)
	}
}

func TestAMemoThatEndsInBracketsHoldsItsRow(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	o.payer.Order(order.Pay{To: o.members["ann"].Address(), Amount: 10_00, Memo: "Wages[May]"})
	o.plan("May", "ann,11,Wages[May] ann,12,Wages ann,13,Nets[May] ann,14,wages(may)", "", similar, similar, due, similar)
	o.network.Now += 30 * day
	o.plan("May", "ann,10,Wages ann,12,Wages", "", similar, due)
}

func TestABatchIsRefusedOnlyIfItRepeatsWhatARunHasLatelySent(t *testing.T) {
	o := newOffice(t, ledgertest.New(2))
	batch := func(amount charter.Amount, want ledger.Refusal) {
		t.Helper()
		shares := []order.Share{{To: o.members["bo"].Account, Amount: 1_00}, {To: o.members["ann"].Account, Amount: amount}}
		if got := o.payer.Order(order.PayMany{Shares: shares}).Refusal; got != want {
			t.Errorf("a batch with %d for ann is %s, want %s", amount, got.Code(), want.Code())
		}
	}
	o.pay("May", wages, "")
	o.pay("Nets", "cai,2,Nets", payroll.PaySimilar)
	batch(10_00, ledger.NeedsRun)
	batch(5_00, ledger.Accepted)
	o.network.Now += 7 * day
	batch(10_00, ledger.Accepted)
	o.hasPaid(25, 22, 32)
}
