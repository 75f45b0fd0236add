package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/order"
)

func TestABackupThatLeavesOutALocalPaymentIsFound(t *testing.T) {
	if knownbug.StillFails(t, "the-deep-audit-passes-a-backup-with-payments-left-out", `books that give Ben 100 of his 130 pass`) {
		return
	}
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
	if knownbug.StillFails(t, "the-deep-audit-passes-a-backup-with-payments-left-out", `a payment of 1 out of 100 was refused as insufficient_funds, and the books pass`) {
		return
	}
	d := beforeDisaster(t)
	refusal := d.ada.Pay(d.ben, 1000).Refusal
	last := &d.skerry.Books.Events[len(d.skerry.Books.Events)-1]
	last.Order = d.skerry.Sign(d.ada.Account, order.Pay{To: d.ben.Address(), Amount: 1}, d.ada.Secret)

	if len(d.deep(d.skerry)) == 0 {
		t.Errorf("a payment of 1 out of %d was refused as %s, and the books pass", d.ada.Balance(), refusal.Code())
	}
}

func TestACreditBeyondItsCapIsFound(t *testing.T) {
	if knownbug.StillFails(t, "the-deep-audit-passes-a-backup-with-payments-left-out", `Holm took 100 under a cap of 50, and its books pass`) {
		return
	}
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
