package audit_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// twoPhones returns functions by which Ada pays one sale of 15: with the first release's pages, and with today's.
func (d *disaster) twoPhones(stall charter.Address) (old, today func()) {
	return d.phonesOf(d.ada, stall)
}

func (d *disaster) phonesOf(payer ledgertest.Member, stall charter.Address) (old, today func()) {
	pay := order.Pay{To: stall, Amount: 15, Memo: "Fish #0badcafe"}
	under := func(id order.ID) func() {
		return func() {
			payment := payer.Region.Sign(payer.Account, pay).Order
			payment.ID = id
			signed, _ := payment.Sign(payer.Secret)
			if _, _, err := payer.Region.Submit(signed); err != nil {
				d.Fatal(err)
			}
			d.Settle()
		}
	}
	first := sha256.Sum256(fmt.Appendf(nil, `["islandline sale",%q,%q,%q,"0badcafe",0]`, d.Charter.FormatAddress(stall), d.Charter.Currency.Number(15), pay.Memo))
	named := order.ID{'s', 'a', 'l', 'e'}
	binary.BigEndian.PutUint64(named[4:], sale.Names(stall, 15, pay.Memo)[0])
	return under(order.ID(first[:])), under(named)
}

func TestASaleIsPaidOnceByTheFirstWalletAndTodays(t *testing.T) {
	for _, oldIsFirst := range []bool{true, false} {
		d := beforeDisaster(t)
		for _, stall := range []charter.Address{d.ben.Address(), d.cai.Address(), {Region: 99, Account: 1}} {
			first, second := d.twoPhones(stall)
			if !oldIsFirst {
				first, second = second, first
			}
			first()
			second()
		}
		d.ends(70, 115, 115)
	}
}

func TestASaleThatAFirstWalletPaidAgainAfterARestoreIsGivenBack(t *testing.T) {
	d, purse := atCaisTill(t)
	backup := d.holm.Books.Clone()
	fromHome, _ := d.twoPhones(d.cai.Address())
	fromHome()
	d.skerry.Unload(d.restore(d.holm, backup))
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
	fromPurse, _ := d.phonesOf(purse, d.cai.Address())
	fromPurse()
	if got := purse.Balance(); got != 25 {
		t.Fatalf("the purse has not paid: it holds %d", got)
	}
	d.correct(d.holm)
	d.ends(45, 100, 115)
}

func TestASaleIsPaidOnceByTheFirstWalletAndTodaysAtLevel2(t *testing.T) {
	d := goOnFrom(t, "the first wallet has paid Ben and Cai")
	d.skerry.Activate()
	for _, stall := range []charter.Address{d.ben.Address(), d.cai.Address()} {
		_, today := d.twoPhones(stall)
		today()
	}
	d.ends(70, 115, 115)
}

func TestASaleThatTheFirstWalletFailedToPayAtLevel2CanBePaid(t *testing.T) {
	d := goOnFrom(t, "the first wallet has failed to pay Ben and a stall")
	stall := d.holm.Member("stall", 0)
	_, today := d.twoPhones(d.ben.Address())
	_, abroad := d.twoPhones(stall.Address())
	d.skerry.Activate()
	today()
	abroad()
	if got := stall.Balance(); got != 15 {
		t.Errorf("the stall abroad holds %d", got)
	}
	d.ends(70, 115, 100)
}

func TestASaleThatTheFirstWalletPaidCanBePaidAgainOnceItIsWhollyRefunded(t *testing.T) {
	for refund, want := range map[charter.Amount][3]charter.Amount{14: {98, 101, 101}, 15: {70, 115, 115}} {
		for _, paidAtLevel2 := range []bool{true, false} {
			d := goOnFrom(t, "the first wallet has paid Ben and Cai, who have each refunded ", refund)
			if !paidAtLevel2 {
				d = goOnFrom(t, "nothing has happened")
				d.skerry.Activate()
				d.payByTheFirstWalletAndRefund(refund)
			}
			d.skerry.Activate()
			for _, stall := range []ledgertest.Member{d.ben, d.cai} {
				_, today := d.twoPhones(stall.Address())
				today()
			}
			d.ends(want[0], want[1], want[2])
		}
	}
}
