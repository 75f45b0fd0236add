package audit_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Before the switch a thief can give a purse a key. The previous release drafts the repayment, from these books' confirmations.

// robbedAtLevel1 has Ada put 60 in a purse, which a thief then gives his own key too.
func robbedAtLevel1(t *testing.T) (d *disaster, hers, his ledgertest.Member) {
	d = beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	hers = d.loadAdasPurse(60)
	return d, hers, d.triesToEnter(d.ada)
}

func TestAThiefsRevocationIsUndoneWhicheverRecordComesFirst(t *testing.T) {
	for _, backwards := range []bool{true, false} {
		d, hers, his := robbedAtLevel1(t)
		his.Order(order.RevokeKey{Key: hers.Secret.Key()})
		d.announce(d.Cure(1))
		for at := d.skerry.Size(d.skerry.Stream(2, certificate.Controls)); backwards && at > certificate.Floor(1); at-- {
			d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, at-1, at)})
		}
		d.Settle()
		if err := tries(hers, d.cai); err != nil {
			t.Errorf("backwards %t, Ada is told %v", backwards, err)
		}
		d.ends(40, 100, 160)
	}
}

func TestNoCureOfLevel1BringsBackAKeyWhoseRevokerHomeHasForgotten(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	stolen := d.loadAdasPurse(60)
	backup := d.skerry.Books.Clone()
	d.secondKey().Order(order.RevokeKey{Key: stolen.Secret.Key()})
	d.announce(d.restore(d.skerry, backup)[0])
	d.reopen(d.skerry)
	d.cureEverywhere(1)
	if d.spends(stolen, 1) {
		t.Error("the stolen phone spends the purse")
	}
}

func TestAConfirmationOfLevel1ListsWhatCameHomeFromAPurse(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	d.loadAdasPurse(60)
	d.recallAdasPurse()
	d.announce(d.NewGeneration(d.holm.ID))
	page, _, err := d.skerry.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID, Outward: true})
	if err != nil || !slices.Equal(page.Homeward, []certificate.Homeward{{Home: d.ada.Account, Amount: 60}}) {
		t.Errorf("the page is %+v: %v", page, err)
	}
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

func (d *disaster) readsFor(page ledger.Page) *readCounter {
	counter := &readCounter{Reader: d.holm.Books}
	if _, _, err := (ledger.View{Reader: counter}).Confirm(d.Charter, page); err != nil {
		d.Fatal(err)
	}
	return counter
}

func TestAThiefCannotMakeAPageOfAConfirmationAsLongToReadAsHeLikes(t *testing.T) {
	d, _, his := robbedAtLevel1(t)
	payroll := order.PayMany{Shares: slices.Repeat([]order.Share{{To: his.Account, Amount: 1}}, 50)}
	for range ledger.MaxPurseLines/100 + 1 {
		his.Order(payroll)
	}
	d.cureEverywhere(1)
	if read := d.readsFor(ledger.Page{Peer: 1}).lines; read > ledger.MaxPurseLines {
		t.Errorf("one page read %d lines", read)
	}
	// A stretch also looks for its first line, and for the next stretch's.
	if read := d.readsFor(ledger.Page{Peer: 1, First: uint64(d.ada.Account), Line: 1}).lines; read > ledger.MaxPurseLines+2 {
		t.Errorf("one stretch read %d lines", read)
	}
}

func TestAConfirmationDoesNotReadAPayrollAgainForEachOfItsLines(t *testing.T) {
	d, _, his := robbedAtLevel1(t)
	his.Order(order.PayMany{Shares: slices.Repeat([]order.Share{{To: d.cai.Account, Amount: 1}}, 50)})
	d.cureEverywhere(1)
	if read := d.readsFor(ledger.Page{Peer: 1}).orders; read > 2 {
		t.Errorf("one page read his one order %d times", read)
	}
}

func TestAKeyThatAThiefGaveBeforeTheSwitchCannotBeGivenAgain(t *testing.T) {
	d, hers, his := robbedAtLevel1(t)
	d.cureEverywhere(1)
	d.switchMidway()
	d.Settle()
	if d.triesToEnter(d.ada); d.spends(his, 1) || !d.spends(hers, 60) {
		t.Errorf("the purse is not Ada's alone, and holds %d", hers.Balance())
	}
}

func TestNoAmendsThatTheTrusteesSignBreakTheBooks(t *testing.T) {
	carriedOut := map[order.Remedy]int{}
	for seed := range uint64(4) {
		d, hers, _ := robbedAtLevel1(t)
		d.announce(d.Cure(1))
		trustees := recklessTrustees{rand.New(rand.NewPCG(seed, 0))}
		for range 150 {
			amends := order.ExportCorrection{
				Remedy: oneOf(trustees, order.RepayPurse, order.ChargePurse), Peer: 1, Generation: 1, Amount: trustees.amount(),
				Index: d.holm.View.Indexes().Amends[hers.Account].Count, Payee: oneOf(trustees, hers.Account, trustees.account()),
			}
			reconcile := trustees.reconciliation()
			reconcile.Exports = slices.Repeat([]order.ExportCorrection{amends}, oneOf(trustees, 1, 1, 2))
			if d.holm.AsTrustees(reconcile).Refusal == ledger.Accepted {
				carriedOut[amends.Remedy]++
			}
			if loss := d.holm.View.Totals().Loss; max(loss, -loss) > charter.MaxAmount {
				t.Fatalf("with seed %d the loss has come to %d", seed, loss)
			}
		}
		d.Settle()
		d.plan(d.holm)
		if found := d.deep(d.holm); len(found) > 0 {
			t.Fatalf("with seed %d the deep audit finds %v", seed, found)
		}
	}
	if len(carriedOut) != 2 {
		t.Errorf("only these were carried out: %v", carriedOut)
	}
}
