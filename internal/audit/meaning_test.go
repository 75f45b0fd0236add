package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestABackupWhoseLinesMeanSomethingElseDoesNotVerify(t *testing.T) {
	d := beforeDisaster(t)
	row := order.Share{To: d.ben.Account, Amount: 5}
	d.ada.Order(order.PayMany{Shares: []order.Share{row, row}})
	d.ben.Order(order.Refund{Posting: d.skerry.Books.Posted(d.ben.Account) - 1, Amount: 2})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.ada.Pay(d.cai, 7)
	d.Settle()
	d.refundLastLine(3)
	d.Settle()

	notes := 0
	for at, event := range d.skerry.Books.Events {
		if !event.Posting.Explained {
			continue
		}
		if event.Posting.Note != "" {
			notes++
		}
		books := d.skerry.Books.Clone()
		books.Events[at].Posting.Explain(ledger.Meaning{Purpose: certificate.Homecoming})
		if report, _ := audit.Deep(t.Context(), d.Founding, books); len(report.Findings) == 0 {
			t.Errorf("a backup verifies in which %+v is a homecoming", event.Posting)
		}
	}
	if notes != 4 {
		t.Errorf("%d lines have a note, want the first row, both refunds and the load", notes)
	}
	if report, _ := audit.Deep(t.Context(), d.Founding, d.skerry.Books); len(report.Findings) > 0 {
		t.Errorf("the true books have the findings %v", report.Findings)
	}
}

func TestBothEndsOfAnAdjustmentNameThePaymentWhoseRefundItBringsBack(t *testing.T) {
	d := beforeDisaster(t)
	paid := d.holm.Books.Posted(d.cai.Account) + 1
	d.recover(d.holm, d.refundAgainWhatBothForgot())
	d.correct(d.skerry)
	d.correct(d.holm)
	payment, _ := d.holm.Books.Posting(d.cai.Account, paid)
	want := ledger.Meaning{Purpose: certificate.Adjustment, Source: d.skerry.ID, Index: payment.Index}
	for _, lines := range [][]ledger.Posting{d.skerry.Books.Postings(d.ada.Account), d.holm.Books.Postings(d.cai.Account)} {
		if last := lines[len(lines)-1]; last.Meaning() != want {
			t.Errorf("%+v means %+v, want %+v", last, last.Meaning(), want)
		}
	}
}
