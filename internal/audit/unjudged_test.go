package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestABackupThatLeavesOutALocalPaymentIsFound(t *testing.T) {
	d := beforeDisaster(t)
	liar := d.Open(d.skerry.ID, d.skerry.Books.Clone())
	d.ada.Pay(d.ben, 30)
	later := d.skerry.Sign(d.ada.Account, order.Pay{To: d.cai.Address(), Amount: 5}, d.ada.Secret)
	d.skerry.Submit(later)
	liar.Submit(later)

	if len(d.deep(liar, d.skerry.Statement(d.Now))) == 0 {
		t.Errorf("books that give Ben %d of his %d pass", liar.Balance(d.ben.Account), d.ben.Balance())
	}
}

func TestARefusalThatWasNotDeservedIsFound(t *testing.T) {
	d := beforeDisaster(t)
	refusal := d.ada.Pay(d.ben, 1000).Refusal
	last := &d.skerry.Books.Events[len(d.skerry.Books.Events)-1]
	last.Order = d.skerry.Sign(d.ada.Account, order.Pay{To: d.ben.Address(), Amount: 1}, d.ada.Secret)

	if len(d.deep(d.skerry)) == 0 {
		t.Errorf("a payment of 1 out of %d was refused as %s, and the books pass", d.ada.Balance(), refusal.Code())
	}
}

func TestACreditBeyondItsCapIsFound(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 500})
	first := len(d.holm.Books.Events) - 1
	d.ada.Pay(d.cai, 100)
	d.Settle()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50}) // The cap in force must agree with the history.

	var replaces order.ID
	for _, at := range []int{first, len(d.holm.Books.Events) - 1} {
		event := &d.holm.Books.Events[at]
		tighter := event.Order.Order
		tighter.Body = order.SetCap{Source: d.skerry.ID, Cap: 50, Replaces: replaces}
		event.Order, _ = tighter.Sign(d.Trustees[:2]...)
		replaces = tighter.Digest()
	}
	if len(d.deep(d.holm)) == 0 {
		t.Errorf("Holm took %d under a cap of 50, and its books pass", d.cai.Balance()-100)
	}
}

func TestCapsThatWereKeptPass(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 40) // It is pending when the cap is set, and makes room under it.
	d.Now++
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 10})
	d.ada.Pay(d.cai, 45)
	d.ada.Pay(d.cai, 50)
	d.Settle()
	d.Now++
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.holm.Unload(nil) // It admits the second.
	if findings := d.deep(d.holm); len(findings) > 0 || d.cai.Balance() != 155 {
		t.Errorf("Cai holds %d, and the audit finds %v", d.cai.Balance(), findings)
	}
}

func TestTheDeepAuditCountsWhatItCouldNotJudge(t *testing.T) {
	d := beforeDisaster(t)
	d.skerry.Notices()
	d.ada.Pay(d.ben, 1000)
	d.ada.Order(order.Cancel{Destination: d.holm.ID, Index: 99})
	report, _ := audit.Deep(t.Context(), d.Founding, d.skerry.Books)
	if report.Unstated != 2 || report.Unjudged != 1 || len(report.Findings) > 0 {
		t.Errorf("the audit says %+v", report)
	}

	d.skerry.StateHistory()
	d.skerry.Notices()
	if report, _ = audit.Deep(t.Context(), d.Founding, d.skerry.Books); report.Unstated != 0 {
		t.Errorf("after a statement the audit says %+v", report)
	}
}

func TestAnOrderThatExpiredWithItsEraIsNoFinding(t *testing.T) {
	d := beforeDisaster(t)
	kept := d.skerry.Sign(d.ada.Account, order.Pay{To: d.ben.Address(), Amount: 30}).Order
	kept.NotAfter = d.Now + 60_000
	kept.Era = order.EraAfter(0)
	signed, _ := kept.Sign(d.ada.Secret)
	d.skerry.SetEra(order.EraAfter(1), 0)
	if receipt, _, _ := d.skerry.Submit(signed); receipt.Refusal != ledger.Expired {
		t.Fatalf("the answer is %s", receipt.Refusal.Code())
	}
	if findings := d.deep(d.skerry); len(findings) > 0 {
		t.Errorf("the audit finds %v", findings)
	}
}

// A delivery has no line, so nothing in the history shows that the date went back.
func TestACapThatWasSetInAFalseFutureAndKeptPasses(t *testing.T) {
	const hour = 3_600_000
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 40)
	d.Now += hour
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 10})
	d.Now -= hour
	d.Settle()
	d.Now += 2 * hour
	d.ada.Pay(d.cai, 45)
	d.Settle()
	if findings := d.deep(d.holm); len(findings) > 0 || d.cai.Balance() != 105 {
		t.Errorf("Cai holds %d, and the audit finds %v", d.cai.Balance(), findings)
	}
}

func TestWhatWasDeliveredBeforeACapMakesNoRoomUnderIt(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 90)
	d.Settle()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 500})
	swapOrder(d.holm, func(o *order.Order) { o.Body = order.SetCap{Source: d.skerry.ID, Cap: 50} }, d.Trustees[:2]...)
	d.ada.Pay(d.cai, 51)
	d.Settle()
	d.finds(d.holm, audit.BeyondCap)
}
