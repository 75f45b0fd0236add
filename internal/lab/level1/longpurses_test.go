package level1

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// lengthen writes at least so many lines, by payments from an account to itself. It must hold 50.
func lengthen(by ledgertest.Member, lines uint64) {
	payroll := order.PayMany{Shares: slices.Repeat([]order.Share{{To: by.Account, Amount: 1}}, 50)}
	for range lines/100 + 1 {
		by.Order(payroll)
	}
}

// limitPurseLines shortens stretches until the test ends. The test must not be parallel.
func limitPurseLines(t *testing.T, lines uint64) {
	was := ledger.MaxPurseLines
	ledger.MaxPurseLines = lines
	t.Cleanup(func() { ledger.MaxPurseLines = was })
}

// A readCounter counts the lines and the orders that are read.
type readCounter struct {
	ledger.Reader
	lines, orders uint64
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
	counter := &readCounter{Reader: d.holm.Books}
	stretch, _, err := ledger.View{Reader: counter}.Confirm(d.Charter, ledger.Page{Peer: 1, First: uint64(d.ada.Account), Line: 1})
	if err != nil {
		t.Fatal(err)
	}
	if counter.lines > ledger.MaxPurseLines+2 { // It also looks for its first line, and for the next stretch's.
		t.Errorf("one stretch read %d lines", counter.lines)
	}

	whole := d.holm.Confirm(d.skerry)
	if plan := d.planFrom(d.holm, d.skerry.Confirm(d.holm), whole); len(plan.Unread)+len(plan.Corrections)+len(plan.Unproved) > 0 {
		t.Errorf("he only paid the purse to itself, and the plan is %+v", plan)
	}
	for _, line := range []uint64{1, stretch.NextLine} {
		plan := d.planFrom(d.holm, d.skerry.Confirm(d.holm), whole, d.withoutStretch(whole, line))
		if len(plan.Missing) > 0 || !slices.Equal(plan.Unread, []charter.AccountID{hers.Account}) {
			t.Errorf("with no stretch from line %d, the trustees are not told of the purse: %+v", line, plan)
		}
	}
}

func (d *disaster) withoutStretch(file []byte, line uint64) (kept []byte) {
	for len(file) > 0 {
		page, _, rest, err := certificate.OpenConfirmation(d.Charter, file)
		if err != nil {
			d.Fatal(err)
		}
		if page.Line != line {
			kept = append(kept, file[:len(file)-len(rest)]...)
		}
		file = rest
	}
	return kept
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

func TestALongPurseEndsWithItsOwnMoneyWhereverItsStretchesEnd(t *testing.T) {
	for _, lines := range []uint64{1, 3} {
		limitPurseLines(t, lines)
		for seed := range uint64(8) {
			robPurseAtRandom(t, seed, func(d *disaster) {
				d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
				d.correct(d.holm)
			})
		}
	}
}

func TestAThiefsRefundOfForgedMoneyIsNotRepaidToALongPurse(t *testing.T) {
	limitPurseLines(t, 2)
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	d.forgedPaymentTo(hers)
	his.Order(order.Refund{Posting: d.holm.Books.Posted(hers.Account), Amount: 80})
	his.Pay(d.cai, 7)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.announce(d.Cure(1))
	d.Settle()

	plan := d.plan(d.holm)
	if len(plan.Unread) != 1 || len(plan.Unproved) > 0 {
		t.Fatalf("the purse is not left for the next round: %+v", plan)
	}
	d.order(d.holm, order.Reconcile{Exports: plan.Corrections}, ledger.Accepted)
	d.correct(d.holm)
	if hers.Balance() != 60 {
		t.Errorf("the purse holds %d of Ada's 60", hers.Balance())
	}
}

// longOrShort tells a story of a purse that is read whole, and of one that is read in stretches.
func longOrShort(t *testing.T, story func(*disaster)) {
	for name, lines := range map[string]uint64{"short": ledger.MaxPurseLines, "long": 1} {
		t.Run(name, func(t *testing.T) {
			limitPurseLines(t, lines)
			story(beforeDisaster(t))
		})
	}
}

func TestAForgeryThatAPurseRefundsWhileTheTrusteesSignIsNotTakenAgain(t *testing.T) {
	longOrShort(t, func(d *disaster) {
		hers, _ := d.thiefAtAdasPurse()
		d.forgedPaymentTo(hers)
		forged := d.holm.Books.Posted(hers.Account)
		d.announce(d.Cure(1))
		d.Settle()
		drafted := d.plan(d.holm).Corrections
		hers.Order(order.Refund{Posting: forged, Amount: 80})
		d.order(d.holm, order.Reconcile{Exports: drafted}, ledger.Accepted)
		if hers.Balance() != 60 {
			d.Errorf("after the drafted corrections the purse holds %d of Ada's 60", hers.Balance())
		}
		d.Settle()
		d.correct(d.holm)
		if d.ends(40, 180, 100); hers.Balance() != 60 {
			d.Errorf("after a second round the purse holds %d of Ada's 60", hers.Balance())
		}
	})
}
