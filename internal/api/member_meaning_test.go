package api_test

import (
	"iter"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payback"
	"kestrelsound.coop/islandline/order"
)

func TestTheHistoryAndTheFeedSayWhatALineMeans(t *testing.T) { saysWhatALineMeans(t, start(t)) }

func TestTheHistoryAndTheFeedSayWhatALineOfLevel3Means(t *testing.T) {
	saysWhatALineMeans(t, startRegionsAt(t, charter.Level3, 2, 1)[0])
}

func saysWhatALineMeans(t *testing.T, r *region) {
	next, stop := iter.Pull2(r.as(alice).Feed(r.ctx, alice, 0))
	defer stop()
	next()
	newest := func(refunds uint64, want client.Meaning) client.Line {
		t.Helper()
		line := r.history(alice, client.HistoryQuery{NewestFirst: true, Limit: 1})[0]
		var fed client.Line
		for fed.Seq < line.Seq {
			var err error
			var more bool
			if fed, err, more = next(); err != nil || !more {
				t.Fatalf("the feed ended: %v", err)
			}
		}
		if line.Meaning != want || line.Refunds != refunds || fed.Meaning != want || fed.Refunds != refunds {
			t.Errorf("want %+v, refunding %d. The history has %+v, and the feed %+v", want, refunds, line, fed)
		}
		return line
	}
	holm := certificatetest.NewSource(r.Network, 2, 1, certificate.Exports)
	arrives := func(e certificate.Export) {
		t.Helper()
		e.Payee = alice
		holm.Export(e)
		must(r.client.HandIn(r.ctx, holm.Slice(holm.Size()-1, holm.Size())))(t)
	}
	currency, payment := r.Network.Charter.Currency, client.Meaning{Purpose: client.PurposePayment}

	r.give(bob, order.Pay{To: r.at(alice), Amount: 9, Memo: "eggs #00c0ffee"})
	newest(0, client.Meaning{Purpose: client.PurposePayment, Sale: "00c0ffee"})

	r.give(alice, order.PayMany{Shares: []order.Share{{To: carol, Amount: 5}, {To: dave, Amount: 5}, {To: carol, Amount: 6}, {To: carol, Amount: 5}}})
	firstRow := client.About{Payment: newest(0, payment).Order.String() + "/1", Amount: 5}
	r.give(alice, order.Pay{To: r.at(carol), Amount: 1, Memo: payback.Request.Memo(currency, firstRow)})
	newest(0, client.Meaning{Purpose: client.PurposeRequest, About: firstRow})
	r.give(alice, order.Pay{To: r.at(carol), Amount: 2, Memo: payback.Request.Memo(currency, firstRow)})
	newest(0, payment)
	r.give(carol, order.Refund{Posting: 2, Amount: 2})
	newest(0, client.Meaning{Purpose: client.PurposeRefund, About: firstRow})
	r.give(carol, order.Refund{Posting: 2, Amount: 3, Memo: payback.Return.Memo(currency, client.About{Payment: "1-2-3", Amount: 700})})
	newest(0, client.Meaning{Purpose: client.PurposeReturn, About: firstRow})

	r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: charter.Treasury}, Amount: 4})
	dues := newest(0, payment)
	arrives(certificate.Export{Amount: 3, Purpose: certificate.Refund, Ref: dues.Export.Index})
	newest(0, client.Meaning{Purpose: client.PurposeRefund, About: client.About{Payment: dues.Export.String()}})

	r.give(alice, order.LoadPurse{Region: 2, Amount: 8})
	newest(0, client.Meaning{Purpose: client.PurposeLoad})
	arrives(certificate.Export{Payer: 70, Amount: 2, Home: r.at(alice), Memo: "#00c0ffee"})
	newest(0, client.Meaning{Purpose: client.PurposeOwn})
	arrives(certificate.Export{Payer: 71, Amount: 2, Home: r.at(bob)})
	sold := newest(0, payment)
	r.give(alice, order.Refund{Posting: sold.Seq, Amount: 1})
	newest(sold.Seq, client.Meaning{Purpose: client.PurposeRefund})
	arrives(certificate.Export{Payer: 70, Amount: 6, Purpose: certificate.Homecoming})
	newest(0, client.Meaning{Purpose: client.PurposeHomecoming})
	arrives(certificate.Export{Payer: 71, Amount: 1, Purpose: certificate.Adjustment, Case: &charter.Case{Payment: charter.PaymentName{Source: 2, Number: sold.Export.Index, Mark: 1}}})
	newest(0, client.Meaning{Purpose: client.PurposeAdjustment, About: client.About{Payment: sold.Export.String()}})

	page := must(r.as(alice).History(r.ctx, alice, client.HistoryQuery{After: sold.Seq - 1, NewestFirst: true}))(t)
	if isNew := r.Network.Charter.Level >= charter.Level4; page.Level4From == sold.Seq != isNew {
		t.Errorf("a page from line %d says that level 4 begins at %d", sold.Seq, page.Level4From)
	}
}
