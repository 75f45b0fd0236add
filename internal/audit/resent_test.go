package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// cancelParts has Cai refund home's payment in parts, and cancel those once the purse has paid the sale.
func (d *disaster) cancelParts(purse ledgertest.Member, parts ...charter.Amount) {
	d.paySale(d.ada, 0)
	d.Settle()
	line := d.holm.Books.Posted(d.cai.Account)
	var sent []uint64
	for _, part := range parts {
		sent = append(sent, d.cai.Order(order.Refund{Posting: line, Amount: part}).Number)
	}
	if refusal := d.paySale(purse, 1); refusal != ledger.Accepted {
		d.Fatalf("the purse is told %s", refusal.Code())
	}
	for _, index := range sent {
		d.cai.Order(order.Cancel{Destination: d.skerry.ID, Index: index})
	}
}

// deliverRefunds brings Skerry only some of Holm's exports.
func (d *disaster) deliverRefunds(some certificate.Interval) {
	stream := d.holm.Stream(d.skerry.ID, certificate.Exports)
	d.skerry.Unload(d.holm.Cut(d.holm.Checkpoint(stream, d.holm.Size(stream)), some))
}

// forgetResending has the cancelled parts come back and leave again, and some arrive. Holm is then restored to before they came back.
func forgetResending(t *testing.T, arrived certificate.Interval, parts ...charter.Amount) *disaster {
	d, purse := atCaisTill(t)
	d.cancelParts(purse, parts...)
	backup := d.holm.Books.Clone()
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Controls))
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))

	first := uint64(len(parts))
	d.deliverRefunds(certificate.Interval{First: first + arrived.First, End: first + arrived.End})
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
				d := forgetResending(t, certificate.Interval{End: uint64(len(parts))}, parts...)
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
	for _, parts := range [][]charter.Amount{{7, 8}, {5, 5, 5}} {
		for part := range uint64(2) {
			for _, late := range []bool{false, true} {
				t.Run(fmt.Sprint(parts, " arrived: ", part, " corrected late: ", late), func(t *testing.T) {
					d := forgetResending(t, certificate.Interval{First: part, End: part + 1}, parts...)
					if late {
						d.liftAndSettle()
					}
					d.correct(d.holm)
					d.ends(60, 100, 115)
				})
			}
		}
	}
}

func TestAPartOfARefundThatACorrectionCreditedIsNotCreditedAgain(t *testing.T) {
	d, purse := atCaisTill(t)
	d.cancelParts(purse, 7, 8)
	holm := d.holm.Books.Clone()
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Controls))
	skerry := d.skerry.Books.Clone()
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.deliverRefunds(certificate.Interval{First: 2, End: 3})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))

	d.holm.Unload(d.restore(d.skerry, skerry))
	d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).Corrections}, ledger.Accepted)
	d.skerry.Unload(d.restore(d.holm, holm))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.liftAndSettle()
	d.correct(d.holm)
	d.ends(60, 100, 115)
}
