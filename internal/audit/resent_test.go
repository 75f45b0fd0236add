package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// forgetResending has Cai refund home's payment in parts, and cancel those once the purse has paid the sale.
// They come back and leave again, and the first few arrive. Holm is then restored to before they came back.
func forgetResending(t *testing.T, arrived int, parts ...charter.Amount) *disaster {
	d, purse := atCaisTill(t)
	d.paySale(d.ada, 0)
	d.Settle()
	line := d.holm.Books.Posted(d.cai.Account)
	var sent []uint64
	for _, part := range parts {
		sent = append(sent, d.cai.Order(order.Refund{Posting: line, Amount: part}).Number)
	}
	if refusal := d.paySale(purse, 1); refusal != ledger.Accepted {
		t.Fatalf("the purse is told %s", refusal.Code())
	}
	for _, index := range sent {
		d.cai.Order(order.Cancel{Destination: d.skerry.ID, Index: index})
	}
	backup := d.holm.Books.Clone()
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Controls))
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))

	stream := d.holm.Stream(d.skerry.ID, certificate.Exports)
	first := sent[len(sent)-1] + 1
	resent := certificate.Interval{First: first, End: first + uint64(arrived)}
	d.skerry.Unload(d.holm.Cut(d.holm.Checkpoint(stream, d.holm.Size(stream)), resent))
	d.skerry.Unload(d.restore(d.holm, backup))
	return d
}

// liftAndSettle opens Holm before it is corrected.
func (d *disaster) liftAndSettle() {
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
}

func TestARefundThatTwoHistoriesSendAgainIsCreditedOnce(t *testing.T) {
	for _, parts := range [][]charter.Amount{{15}, {7, 8}, {5, 5, 5}} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(parts, " corrected late: ", late), func(t *testing.T) {
				d := forgetResending(t, len(parts), parts...)
				if late {
					d.liftAndSettle()
				}
				d.correct(d.holm)
				d.ends(60, 100, 115)
			})
		}
	}
}

func TestARefundInPartsThatTwoHistoriesSendAgainArrivesWhole(t *testing.T) {
	if knownbug.StillFails(t, "a-refund-in-parts-falls-short-across-a-restore", `have \[59 100 116\]`) {
		return
	}
	d := forgetResending(t, 1, 7, 8)
	d.liftAndSettle()
	d.correct(d.holm)
	d.ends(60, 100, 115)
}

func TestATraderCanRefundWhatARefundInPartsFellShortBy(t *testing.T) {
	d := forgetResending(t, 1, 7, 8)
	d.liftAndSettle()
	d.correct(d.holm)
	for i, line := range d.holm.Books.Postings(d.cai.Account) {
		if line.Kind == ledger.Imported {
			d.cai.Order(order.Refund{Posting: uint64(i + 1), Amount: 1})
		}
	}
	d.Settle()
	d.ends(60, 100, 115)
}
