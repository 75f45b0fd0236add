package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// lengthen writes at least so many lines, by payments from an account to itself. It must hold 50.
func lengthen(by ledgertest.Member, lines int) {
	payroll := order.PayMany{Shares: slices.Repeat([]order.Share{{To: by.Account, Amount: 1}}, 50)}
	for range lines/100 + 1 {
		by.Order(payroll)
	}
}

// A readCounter counts the lines and the orders that are read.
type readCounter struct {
	ledger.Reader
	lines, orders int
}

func (c *readCounter) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	c.lines++
	return c.Reader.Posting(account, seq)
}

func (c *readCounter) Receipt(account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	c.orders++
	return c.Reader.Receipt(account, id)
}

func (d *disaster) readsForFirstPage() *readCounter {
	counter := &readCounter{Reader: d.holm.Books}
	if _, _, err := (ledger.View{Reader: counter}).Confirm(d.Charter, ledger.Page{Peer: 1}); err != nil {
		d.Fatal(err)
	}
	return counter
}

func TestAThiefCannotMakeAPageOfAConfirmationAsLongToReadAsHeLikes(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	lengthen(his, ledger.MaxPurseLines)
	d.announce(d.Cure(1))
	d.Settle()

	if read := d.readsForFirstPage().lines; read > ledger.MaxPurseLines {
		t.Errorf("one page read %d lines", read)
	}
	if plan := d.plan(d.holm); !slices.Equal(plan.Unread, []charter.AccountID{hers.Account}) {
		t.Errorf("the trustees are not told of the purse: %+v", plan)
	}
}

func TestAConfirmationDoesNotReadAPayrollAgainForEachOfItsLines(t *testing.T) {
	d := beforeDisaster(t)
	_, his := d.thiefAtAdasPurse()
	lengthen(his, 1)
	d.announce(d.Cure(1))
	d.Settle()
	if read := d.readsForFirstPage().orders; read > 2 {
		t.Errorf("one page read his one order %d times", read)
	}
}

func TestALongPurseKeepsForgedMoneyOnlyIfAThiefHadAKeyToIt(t *testing.T) {
	for _, hadKey := range []bool{true, false} {
		d := beforeDisaster(t)
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
		d.Settle()
		hers := d.ada.In(d.holm)
		lengthen(hers, ledger.MaxPurseLines)
		if hadKey {
			d.forgedLoads(1).Pay(d.cai, 500)
		} else {
			d.forgedPaymentTo(hers)
		}
		d.announce(d.Cure(1))
		d.Settle()
		d.correct(d.holm)
		if hers.Balance() != 60 {
			t.Errorf("where a thief had a key is %t, the purse holds %d of Ada's 60", hadKey, hers.Balance())
		}
	}
}

func (d *disaster) forgedPaymentTo(payee ledgertest.Member) {
	payment := certificate.Export{Payer: d.ben.Account, Payee: payee.Account, Amount: 80}
	d.forge(d.skerry, d.holm, certificate.Exports, 99, payment.AppendLeaf(nil))
}

func TestATheftFromAVeryLongPurseIsRepaid(t *testing.T) {
	if knownbug.StillFails(t, "a-theft-from-a-very-long-purse-is-not-worked-out", `the purse holds 0 of Ada's 60`) {
		return
	}
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	lengthen(hers, ledger.MaxPurseLines)
	his.Pay(d.cai, 60)
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	if hers.Balance() != 60 {
		t.Errorf("the purse holds %d of Ada's 60", hers.Balance())
	}
}
