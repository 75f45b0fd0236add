package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestAPurseOpenedAfterTheBackupAnswersForItsOwnTrade(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	d.ada.In(d.holm).Pay(d.ben, 30)
	d.Settle()
	d.ben.Order(order.Refund{Posting: 2, Amount: 5})
	d.Settle()

	for range 2 {
		d.recover(d.holm, backup)
		if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 15 || treasury != 500 {
			t.Errorf("the purse holds %d and the treasury %d, want 15 and 500", purse, treasury)
		}
		d.ends(60, 125, 100)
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
	d := beforeDisaster(t)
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
