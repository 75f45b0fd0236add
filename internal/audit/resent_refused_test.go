package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// resendInALostHistory has a cancelled refund come back to Holm, leave again and arrive. It returns
// Holm's books from before it came back, and Skerry's from before it arrived.
func (d *disaster) resendInALostHistory() (holm, skerry *ledgertest.Books) {
	holm = d.holm.Books.Clone()
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Controls))
	skerry = d.skerry.Books.Clone()
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.deliverRefunds(certificate.Interval{First: 1, End: 2})
	return holm, skerry
}

// refuseForAForgery has the true refund refused, since Skerry has yet to undo the one that a thief's copy of Holm sent.
func refuseForAForgery(t *testing.T) *disaster {
	d, purse := atCaisTill(t)
	d.cancelParts(purse, 15)
	holm, _ := d.resendInALostHistory()
	d.holm.Restart(holm)
	d.announce(d.Cure(d.holm.ID))
	d.Settle()
	d.correctExports(d.skerry)
	d.correctExports(d.holm)
	return d
}

// refuseForAForgottenCredit has the refund refused as a second, and then Skerry forgets the first, as Holm has.
func refuseForAForgottenCredit(t *testing.T) *disaster {
	d, purse := atCaisTill(t)
	d.cancelParts(purse, 15)
	holm, skerry := d.resendInALostHistory()
	d.skerry.Unload(d.restore(d.holm, holm))
	d.liftAndSettle()
	d.holm.Unload(d.restore(d.skerry, skerry))
	d.correctExports(d.skerry)
	d.correctExports(d.holm)
	return d
}

func TestARefundThatWasRefusedForAForgeryArrivesAfterTheCure(t *testing.T) {
	d := refuseForAForgery(t)
	d.finish()
	d.ends(60, 100, 115)
}

func TestARefundThatWasRefusedForACreditThatIsThenForgottenArrives(t *testing.T) {
	d := refuseForAForgottenCredit(t)
	d.finish()
	d.ends(60, 100, 115)
}

func TestATraderCanRefundByHandWhatWasRefusedForACreditThatDidNotStand(t *testing.T) {
	for name, story := range map[string]func(*testing.T) *disaster{"forged": refuseForAForgery, "forgotten": refuseForAForgottenCredit} {
		t.Run(name, func(t *testing.T) {
			d := story(t)
			for i, line := range d.holm.Books.Postings(d.cai.Account) {
				if line.Kind != ledger.Imported {
					continue
				}
				if got := d.cai.Order(order.Refund{Posting: uint64(i + 1), Amount: 15}).Refusal; got != ledger.Accepted {
					t.Errorf("the refund got %s", got.Code())
				}
			}
			d.finish()
			d.ends(60, 100, 115)
		})
	}
}
