package audit_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// owesADuplicate has Cai hold both payments of a sale from Ada's home, with every export corrected.
func owesADuplicate(t *testing.T) *disaster {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.paySale(d.ada, 0)
	d.Settle()
	d.reopenFrom(backup)
	d.paySale(d.ada, 1)
	d.Settle()
	d.correctExports(d.holm)
	return d
}

func TestAnAdjustmentTakesOnlyWhatItsPayerHoldsUnlessTheRestIsAdvanced(t *testing.T) {
	d := owesADuplicate(t)
	d.cai.Pay(d.ben, 126)
	if d.loop(answerNothing) {
		t.Error("the recovery ends though Cai still owes")
	}
	d.holdsAndOwes("Ada", d.ada, 74, 0)
	d.holdsAndOwes("the treasury", d.holm.Treasury(), 500, 0)
	d.ben.Pay(d.cai, 5)
	d.loop(answerNothing)
	d.wantAsked(d.holm, recovery.Shortfall, 6)

	d.loop(answering(recovery.Shortfall, recovery.Advance))
	d.holdsAndOwes("Cai", d.cai, 0, 6)
	d.holdsAndOwes("the treasury", d.holm.Treasury(), 494, 0)
	d.ben.Pay(d.cai, 121)
	d.finish()
	d.ends(85, 100, 115)
}

func TestAWaivedCaseStaysClosed(t *testing.T) {
	d := owesADuplicate(t)
	d.cai.Pay(d.ada, 15) // She gives it back by hand.
	d.Settle()
	d.bookRound(d.holm, answering(recovery.Proved, recovery.Waive))
	d.announce(d.NewGeneration(d.skerry.ID))
	d.finish()
	d.ends(85, 100, 115)
}

func TestADraftIsRefusedAfterARefundOrAnotherBooking(t *testing.T) {
	for name, overtake := range map[string]func(*disaster, order.Reconcile){
		"a refund": func(d *disaster, _ order.Reconcile) {
			for line := range uint64(2) {
				d.cai.Order(order.Refund{Posting: line + 2, Amount: 1})
			}
		},
		"the same draft": func(d *disaster, draft order.Reconcile) { d.order(d.holm, draft, ledger.Accepted) },
	} {
		t.Run(name, func(t *testing.T) {
			d := owesADuplicate(t)
			draft := d.round(d.holm, answerNothing).Orders("late")[0]
			overtake(d, draft)
			d.order(d.holm, draft, ledger.CorrectionOutdated)
		})
	}
}

func TestNoFreezeClosureOrCancelStopsAnAdjustment(t *testing.T) {
	d := owesADuplicate(t)
	d.skerry.AsRegistrars(order.Close{Account: d.ada.Account})
	d.holm.AsRegistrars(order.Freeze{Account: d.cai.Account, Frozen: true})
	d.bookRound(d.holm, answerNothing)
	if got := d.cai.Order(order.Cancel{Destination: d.skerry.ID, Index: certificate.Floor(1)}).Refusal; got != ledger.UnknownExport {
		t.Errorf("its cancel is told %s", got.Code())
	}
	d.Settle()
	d.ends(85, 100, 115)
}

func TestAnAdjustmentThatEitherEndForgetsIsMadeOnce(t *testing.T) {
	for loser := range 2 {
		for _, arrives := range []bool{false, true} {
			d := owesADuplicate(t)
			backup := d.Ledgers[loser].Books.Clone()
			d.bookRound(d.holm, answerNothing)
			if arrives {
				d.Settle()
			}
			d.announce(d.restore(d.Ledgers[loser], backup)[0])
			if !d.loop(answerNothing) {
				t.Error("the trustees are asked, though all is proved")
			}
			d.ends(85, 100, 115)
		}
	}
}

func TestADuplicateIsClaimedBackOnlyByNameOnceTheOtherPaymentProvesForged(t *testing.T) {
	d, _ := forgetsASale(t)
	honest := d.third.Books.Clone()
	d.paySale(d.ada.In(d.third), 1) // A thief does this, in a copy of that island's books.
	d.holm.Unload(d.third.Load(d.holm, certificate.Exports))
	d.third.Restart(honest)
	d.correctAll(d.holm)
	d.bookRound(d.holm, answerNothing)
	d.holm.Sail(d.skerry)
	d.holdsAndOwes("Ada, who has had her payment back,", d.ada, 60, 0)

	d.cureEverywhere(d.third.ID)
	d.loop(answerNothing)
	d.holdsAndOwes("Ada", d.ada, 60, 0)
	d.wantAsked(d.skerry, recovery.UnprovedAdjustment, 15)
	d.wantAsked(d.holm, recovery.ForgedPayment) // To honour it would pay the sale twice.
	d.endsPaidOnce()
}

func TestAClaimTakesNoMoreThanThePayersOwnRegionSawComeBack(t *testing.T) {
	d := owesADuplicate(t)
	d.finish()
	for _, paid := range []uint64{0, certificate.Floor(1)} {
		name := charter.PaymentName{Source: d.skerry.ID, Number: paid, Mark: d.skerry.View.ExportMark(d.holm.ID, paid)}
		lie := order.Adjustment{Kind: order.Claim, Account: d.cai.Account, Other: d.ada.Address(), Case: charter.Case{Payment: name}, Amount: 1000}
		d.order(d.holm, order.Reconcile{Adjustments: []order.Adjustment{lie}, Booked: d.holm.View.Booked()}, ledger.Accepted)
	}
	d.wantAsked(d.skerry, recovery.UnprovedAdjustment, 15)
}

func TestAnOldConfirmationCollectsNoDebtTwice(t *testing.T) {
	d, _ := loadComesBack(t)
	d.correctExports(d.holm)
	old := d.holm.Confirm(d.skerry)
	d.finish()
	if round := d.roundFrom(d.skerry, recovery.ApproveAll, old, d.skerry.Confirm(d.holm)); len(round.Adjustments) > 0 {
		t.Errorf("it drafts %+v", round.Adjustments)
	}
}

func TestABackupFromBeforeTheCorrectionsEndsNoRecovery(t *testing.T) {
	d := paidTwice(t, 0)
	stale := d.holm.Books.Clone()
	d.bookRound(d.holm, answerNothing)
	round, err := recovery.Round(t.Context(), d.Charter, d.holm.ID, d.hold(d.confirmations()...), stale, recovery.ApproveAll)
	if err != nil || len(round.Obstacles) != 1 || round.Obstacles[0] != recovery.StaleBooks {
		t.Errorf("the round is %+v, with %v", round, err)
	}
	if _, err := recovery.Round(t.Context(), d.Charter, d.skerry.ID, d.hold(), stale, recovery.ApproveAll); err == nil {
		t.Error("another region's books are taken")
	}
}

func TestAnAdjustmentThatIsRefusedIsNotSentAgainUnasked(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	d.cai = d.holm.Member("newcomer", 0)
	d.ada.Pay(d.cai, 15)
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	d.refundLastLine(5)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.announce(d.restore(d.holm, backup)[0])
	d.loop(answerNothing)
	d.wantAsked(d.skerry, recovery.UnprovedAdjustment, 5)
	if !d.loop(answering(recovery.UnprovedAdjustment, recovery.Waive)) {
		t.Error("the waiver does not end the recovery")
	}
}

func TestAnAdjustmentThatLostHistoryCouldChangeNeedsApproval(t *testing.T) {
	d := owesADuplicate(t)
	whole := d.skerry.View
	d.skerry.View = ledger.View{Reader: lostVolume{Reader: whole.Reader, slices: certificate.Interval{End: 1}}}
	d.wantAsked(d.holm, recovery.UnprovedAdjustment, 15)
	d.skerry.View = whole
	round, _ := recovery.Round(t.Context(), d.Charter, d.holm.ID, d.hold(d.confirmations()...), recovery.Unaudited{Books: d.holm.Books}, answerNothing)
	if len(round.Adjustments) > 0 || len(round.Open) != 1 {
		t.Errorf("from books that lack a volume, the round is %+v", *round)
	}
}

func TestNoAdjustmentThatTheTrusteesSignBreaksTheBooks(t *testing.T) {
	carriedOut := map[order.AdjustmentKind]int{}
	for seed := range uint64(6) {
		d, _ := atCaisTill(t)
		trustees := recklessTrustees{rand.New(rand.NewPCG(seed, 0))}
		for step := range 120 {
			region := d.Ledgers[step%2]
			reconcile := order.Reconcile{Booked: region.View.Booked()}
			for range oneOf(trustees, 1, 1, 3) {
				reconcile.Adjustments = append(reconcile.Adjustments, trustees.adjustment(region))
			}
			if region.AsTrustees(reconcile).Refusal == ledger.Accepted {
				carriedOut[reconcile.Adjustments[0].Kind]++
			}
			if step%15 == 0 {
				d.Settle()
			}
		}
		d.announce(d.NewGeneration(d.holm.ID))
		d.Settle()
		for _, region := range d.Ledgers {
			region.Restart(region.Books) // Books that do not add up do not open.
			d.round(region, recovery.ApproveAll)
			if found := d.deep(region); len(found) > 0 {
				t.Fatalf("with seed %d the deep audit finds %v", seed, found)
			}
		}
	}
	if len(carriedOut) != int(order.Waive) {
		t.Errorf("only these were carried out: %v", carriedOut)
	}
}

func (r recklessTrustees) adjustment(in *ledgertest.Region) order.Adjustment {
	a := order.Adjustment{
		Kind: order.AdjustmentKind(1 + r.IntN(int(order.Waive))), Account: oneOf(r, 1, 2, r.account()), Amount: r.amount(), Advance: oneOf(r, 0, r.amount()),
		Other: charter.Address{Region: oneOf[charter.RegionID](r, 1, 1, 2, 2, 3), Account: oneOf(r, 1, 2, r.account())},
		Case:  charter.Case{Payment: charter.PaymentName{Source: charter.RegionID(r.IntN(3)), Number: r.Uint64N(3), Mark: r.Uint64N(2)}},
	}
	if a.Kind < order.Claim && r.IntN(2) == 0 {
		a.Amount = -a.Amount
	}
	a.Refunded = in.View.RefundedIn(ledger.CaseOf(a))
	return a
}

func TestAPursesDebtBeyondWhatItSentHomeIsListedAndNotCollected(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.Settle()
	purse := d.ada.In(d.holm)
	purse.Order(order.SendHome{Region: d.holm.ID})
	d.Settle()
	d.announce(d.NewGeneration(d.holm.ID))
	d.finish()
	row, _ := d.holm.Account(purse.Account)
	charge := order.ExportCorrection{
		Remedy: order.ChargePayer, Peer: d.skerry.ID, Generation: 1, Index: 9, PayerHome: d.ada.Address(), Anchor: row.Anchor, Amount: 70,
	}
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{charge}}, ledger.Accepted)
	credit := charge
	credit.Remedy, credit.Peer, credit.Payee = order.CreditPayee, d.holm.ID, d.ben.Account
	d.order(d.skerry, order.Reconcile{Exports: []order.ExportCorrection{credit}}, ledger.Accepted)

	d.finish()
	d.holdsAndOwes("Ada", d.ada, 60, 0)
	want := []recovery.Uncollectable{{Home: d.ada.Account, Purse: purse.Address(), Amount: 30}}
	if listed := d.round(d.skerry, answerNothing).Uncollectable; !slices.Equal(listed, want) {
		t.Errorf("these are listed: %+v", listed)
	}
}
