package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAPurseOpenedAfterTheBackupAnswersForItsOwnTrade(t *testing.T) {
	// A refund names the purse's home too. Without one, the charge alone must find the purse.
	for _, refund := range []charter.Amount{5, 0} {
		d := beforeDisaster(t)
		d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
		backup := d.holm.Books.Clone()
		if refund == 0 {
			d.holm.Member("dee", 0) // So the purse does not get its old number again.
		}
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
		d.Settle()
		d.ada.In(d.holm).Pay(d.ben, 30)
		d.Settle()
		if refund > 0 {
			d.ben.Order(order.Refund{Posting: 2, Amount: refund})
			d.Settle()
		}

		for range 2 {
			d.recover(d.holm, backup)
			if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 10+refund || treasury != 500 {
				t.Errorf("the purse holds %d and the treasury %d, want %d and 500", purse, treasury, 10+refund)
			}
			d.ends(60, 130-refund, 100)
		}
	}
}

func TestARefundThatARestoreForgotStillCountsAgainstItsPayment(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 9)
	d.cai.Pay(d.ben, 50)
	d.Settle()
	backup := d.skerry.Books.Clone()
	d.ben.Order(order.Refund{Posting: 3, Amount: 30})
	d.Settle()

	d.recover(d.skerry, backup)
	d.refunds(3, 21, ledger.RefundTooLarge)
	d.refunds(3, 20, ledger.Accepted)
	d.refunds(2, 9, ledger.Accepted)
	d.Settle()
	d.ends(100, 100, 100)
}

func TestAPaymentThatACorrectionTookBackCannotBeRefunded(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 9)
	boat := d.holm.Load(d.skerry, certificate.Exports)
	snapshot := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Close{Account: d.ben.Account}) // So this history refuses it.
	d.Settle()
	d.skerry.Restart(snapshot)
	d.skerry.Unload(boat)
	restart := [][]byte{d.NewGeneration(1)}
	d.skerry.Unload(restart)
	d.holm.Unload(restart)

	d.correct(d.skerry)
	d.refunds(2, 9, ledger.RefundTooLarge)
	d.ends(100, 100, 100)
}

// refunds has Ben refund a line of his history.
func (d *disaster) refunds(line uint64, amount charter.Amount, want ledger.Refusal) {
	d.Helper()
	if got := d.ben.Order(order.Refund{Posting: line, Amount: amount}).Refusal; got != want {
		d.Errorf("refunding %d of line %d got %s, want %s", amount, line, got.Code(), want.Code())
	}
}

func TestAForgottenPurseThatHasOnlyGoneHomeIsStillCreditedWhatItWasPaid(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel3(2)) // A later one forwards it.
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	d.ada.In(d.holm).Order(order.SendHome{Region: 2})
	d.ben.Pay(d.ada.In(d.holm), 7)
	d.Settle()

	d.recover(d.holm, backup)
	if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 7 || treasury != 500 {
		t.Errorf("the purse holds %d and the treasury %d, want 7 and 500", purse, treasury)
	}
}

// purseOnHolm loses all that Holm knew of Ada's purse, which Dee had paid 10 from a third
// region. It returns that region, and the number that the purse had.
func purseOnHolm(t *testing.T, spent charter.Amount) (d *disaster, third *ledgertest.Region, number charter.AccountID) {
	d = &disaster{T: t, Network: ledgertest.New(3)}
	d.skerry = d.Ledgers[0]
	d.holm = d.Ledgers[1]
	third = d.Ledgers[2]
	d.ada = d.skerry.Member("ada", 100)
	d.ben = d.skerry.Member("ben", 100)
	dee := third.Member("dee", 100)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()

	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	number = d.ada.In(d.holm).Account
	dee.Pay(d.ada.In(d.holm), 10)
	d.Settle()
	if spent > 0 {
		d.ada.In(d.holm).Pay(d.ben, spent)
		d.Settle()
	}
	restart := d.restore(d.holm, backup)
	d.skerry.Unload(restart)
	third.Unload(restart)
	return d, third, number
}

// correctHolmFor carries out one plan, from the confirmations of just some peers.
func (d *disaster) correctHolmFor(peers ...*ledgertest.Region) {
	d.Helper()
	var files [][]byte
	for _, peer := range peers {
		files = append(files, d.holm.Confirm(peer), peer.Confirm(d.holm))
	}
	d.order(d.holm, order.Reconcile{Exports: d.planFrom(d.holm, files...).Corrections}, ledger.Accepted)
	d.holm.Restart(d.holm.Books)
}

func TestAForgottenPurseIsCreditedWhatARegionThatItNeverPaidHadSentIt(t *testing.T) {
	for _, first := range []string{"both", "the payer's", "the purse's home"} {
		d, third, _ := purseOnHolm(t, 45)
		switch first {
		case "the payer's":
			d.correctHolmFor(third)
		case "the purse's home":
			d.correctHolmFor(d.skerry)
		}
		d.correctHolmFor(d.skerry, third)

		if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 5 || treasury != 500 {
			t.Errorf("with %s confirmed first, the purse holds %d and the treasury %d, want 5 and 500", first, purse, treasury)
		}
		if report, _ := audit.Deep(t.Context(), d.Founding, d.holm.Books); len(report.Findings)+len(report.Unclaimed) > 0 {
			t.Errorf("with %s confirmed first, the audit says %+v", first, report)
		}
	}
}

// A region that was restored too has no outcome to show, and so its credit names no home.
func TestAPurseIsGivenWhatTheTreasuryTookInBeforeItsNumberWasKnown(t *testing.T) {
	d, third, _ := purseOnHolm(t, 45)
	credits := d.planFrom(d.holm, d.holm.Confirm(third), third.Confirm(d.holm)).Corrections
	credits[0].PayeeHome = charter.Address{}
	d.order(d.holm, order.Reconcile{Exports: credits}, ledger.Accepted)
	d.correctHolmFor(d.skerry)
	if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 5 || treasury != 500 {
		t.Errorf("the purse holds %d and the treasury %d, want 5 and 500", purse, treasury)
	}
}

func TestAForgottenPurseThatNeverPaidAnyoneIsCreditedWhatItWasPaid(t *testing.T) {
	d, third, _ := purseOnHolm(t, 0)
	d.correctHolmFor(third)
	d.correctHolmFor(d.skerry)
	if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 50 || treasury != 500 {
		t.Errorf("the purse holds %d and the treasury %d, want 50 and 500", purse, treasury)
	}
}

func TestAForgottenPurseIsCreditedWhatARegionThatWasAlsoRestoredHadPaidIt(t *testing.T) {
	d := beforeDisaster(t)
	holmsBackup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	skerrysBackup := d.skerry.Books.Clone()
	d.ben.Pay(d.ada.In(d.holm), 7)
	d.Settle()

	d.recover(d.skerry, skerrysBackup)
	d.recover(d.holm, holmsBackup)
	if purse := d.ada.In(d.holm).Balance(); purse != 47 {
		t.Errorf("the purse holds %d and the treasury %d", purse, d.holm.Treasury().Balance())
	}
}

func TestAForgottenPursesPaymentPassesOverWhoeverHasItsNumberNow(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	number := d.ada.In(d.holm).Account
	d.ben.Pay(d.ada.In(d.holm), 7)
	d.Settle()
	d.holm.Restart(snapshot)
	stranger := d.holm.Member("stranger", 0)
	d.rollBack(d.holm, d.holm.Books)
	d.correct(d.holm)

	if purse := d.ada.In(d.holm).Balance(); stranger.Account != number || purse != 47 || stranger.Balance() != 0 {
		t.Errorf("the purse holds %d, and the stranger with number %d holds %d", purse, stranger.Account, stranger.Balance())
	}
	d.ends(60, 93, 100)
}

// startsAfter has Holm come up from some books that were last written so many minutes ago.
func (d *disaster) startsAfter(minutes int64, books *ledgertest.Books) {
	d.holm.Restart(books)
	d.holm.NoteOutage(minutes * 60_000)
	d.holm.Flush()
}

// drawsTheNumberOf opens an account on Holm that has the number of a forgotten one. Only the same
// key at the same instant can be sure to draw it.
func (d *disaster) drawsTheNumberOf(forgotten ledgertest.Member) ledgertest.Member {
	d.Helper()
	opened := d.holm.AsRegistrars(order.Open{Members: []order.Member{{Key: forgotten.Secret.Key(), Name: "stranger"}}})
	if opened.Number != uint64(forgotten.Account) {
		d.Fatalf("the stranger drew %d, and not %d", opened.Number, forgotten.Account)
	}
	return forgotten
}

func TestARollbackGivesNoStrangerWhatWasPaidToAForgottenMember(t *testing.T) {
	d := drawingBeforeDisaster(t)
	d.startsAfter(1, d.holm.Books)
	remembered := d.holm.Member("dee", 0)
	snapshot := d.holm.Books.Clone()
	d.startsAfter(2, d.holm.Books)
	eve := d.holm.Member("eve", 0)
	d.ben.Pay(eve, 7)
	d.ben.Pay(remembered, 3)
	d.Settle()
	d.startsAfter(5, snapshot)
	stranger := d.drawsTheNumberOf(eve)
	d.rollBack(d.holm, d.holm.Books)
	d.correct(d.holm)
	if stranger.Balance() != 0 || remembered.Balance() != 3 {
		t.Errorf("the stranger holds %d of Eve's, and Dee %d of her 3", stranger.Balance(), remembered.Balance())
	}
	report, _ := audit.Deep(t.Context(), d.Founding, d.holm.Books)
	if want := []audit.Unclaimed{{Account: stranger.Account, Amount: 7}}; !slices.Equal(report.Unclaimed, want) || len(report.Findings) > 0 {
		t.Errorf("the audit says %+v, want %+v listed", report, want)
	}
}

func TestARollbackChargesNoStrangerForWhatAForgottenMemberSent(t *testing.T) {
	d := drawingBeforeDisaster(t)
	d.startsAfter(1, d.holm.Books)
	snapshot := d.holm.Books.Clone()
	eve := d.holm.Member("eve", 7)
	eve.Pay(d.ben, 7)
	d.Settle()
	d.startsAfter(5, snapshot)
	stranger := d.drawsTheNumberOf(eve)
	d.cai.Pay(stranger, 10)
	d.rollBack(d.holm, d.holm.Books)
	d.correct(d.holm)
	if found := d.deep(d.holm); stranger.Balance() != 10 || len(found) > 0 {
		t.Errorf("the stranger holds %d of his 10, and the audit finds %v", stranger.Balance(), found)
	}
}

func TestAPaymentToAForgottenMembersAddressReachesNoStranger(t *testing.T) {
	d := drawingBeforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	d.ben.Pay(d.holm.Member("eve", 0), 7)
	d.startsAfter(5, snapshot)
	stranger := d.holm.Member("stranger", 0)
	d.Settle()
	if stranger.Balance() != 0 {
		t.Errorf("the stranger holds %d of Eve's", stranger.Balance())
	}
}

// Skerry has lost Holm's outcome, and with it the only word of how long that history had been off.
func TestAnUnprovedCorrectionPaysNoStranger(t *testing.T) {
	d := drawingBeforeDisaster(t)
	backup := d.skerry.Books.Clone()
	snapshot := d.holm.Books.Clone()
	d.ben.Pay(d.holm.Member("eve", 0), 7)
	d.Settle()
	d.recover(d.skerry, backup)
	d.startsAfter(5, snapshot)
	stranger := d.holm.Member("stranger", 0)
	for amendment := range d.skerry.View.NoticesOf(ledger.Amendment, 0) {
		d.holm.Take(amendment.Raw)
	}
	d.rollBack(d.holm, d.holm.Books)
	d.correct(d.holm)
	if stranger.Balance() != 0 {
		t.Errorf("the stranger holds %d of Eve's", stranger.Balance())
	}
}

func TestTheAuditListsWhatTheTreasuryTookInForANumberThatNobodyCanPlace(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	newcomer := d.holm.Member("newcomer", 0)
	number := newcomer.Account
	d.ben.Pay(newcomer, 10)
	d.Settle()
	d.recover(d.holm, backup)

	report, _ := audit.Deep(t.Context(), d.Founding, d.holm.Books)
	if want := []audit.Unclaimed{{Account: number, Amount: 10}}; !slices.Equal(report.Unclaimed, want) || len(report.Findings) > 0 {
		t.Errorf("the audit says %+v, want %+v listed", report, want)
	}
}

// The thief's export says that a member's account is the purse of Eve, the thief's friend on Holm.
func TestAThiefCannotHaveAMembersCorrectionPaidToAPurse(t *testing.T) {
	d := beforeDisaster(t)
	eve := d.holm.Member("eve", 1)
	thief := d.Open(d.skerry.ID, d.skerry.Books.Clone())
	victim := d.skerry.Member("victim", 0)
	eve.Order(order.LoadPurse{Region: 1, Amount: 1})
	thief.Unload(d.holm.Load(thief, certificate.Exports))
	if purse := eve.In(thief); purse.Account != victim.Account {
		t.Fatalf("the thief's books give the purse number %d", purse.Account)
	}
	d.cai.Pay(victim, 60)
	thief.Unload(d.holm.Load(thief, certificate.Exports))
	eve.In(thief).Pay(d.cai, 1)
	d.holm.Unload(thief.Load(d.holm, certificate.Exports))
	d.holm.Unload(thief.Load(d.holm, certificate.Controls))
	cure := [][]byte{d.Cure(d.skerry.ID)}
	d.skerry.Unload(cure)
	d.holm.Unload(cure)

	d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).Corrections}, ledger.Accepted)
	if victim.Balance() != 60 {
		t.Errorf("the payee holds %d of 60, and Eve's purse %d", victim.Balance(), eve.In(d.skerry).Balance())
	}
}
