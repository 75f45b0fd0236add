package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (tr trip) loadsAgain(amount charter.Amount) {
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: amount})
	tr.Settle()
}

func (tr trip) getsGift(from *ledgertest.Region) {
	from.Member("eve", 20).Pay(tr.ada.In(tr.holm), 20)
	tr.Settle()
}

func TestAPurseThatWasSentHomeForwardsWhatReachesItUntilItIsLoaded(t *testing.T) {
	for name, sender := range map[string]func(trip) ledgertest.Member{
		"from home":      func(tr trip) ledgertest.Member { return tr.ada },
		"from the purse": func(tr trip) ledgertest.Member { return tr.ada.In(tr.holm) },
	} {
		t.Run(name, func(t *testing.T) {
			tr := setOut(t)
			tr.ada.In(tr.holm).Order(order.Pay{To: charter.Address{Region: tr.fara.ID, Account: 99}, Amount: 30}) // It comes back.
			sender(tr).Order(order.SendHome{Region: tr.holm.ID})
			tr.skerry.Sail(tr.holm)
			tr.holm.Restart(tr.holm.Books)
			tr.Settle()
			tr.owesNothing(100, 0)
			tr.getsGift(tr.holm)
			tr.owesNothing(120, 0)
			tr.loadsAgain(7)
			tr.getsGift(tr.fara)
			tr.owesNothing(113, 27)
		})
	}
}

func TestARecallThatIsObeyedAgainLeavesALaterGift(t *testing.T) {
	for name, spent := range map[string]charter.Amount{"untouched": 0, "half spent": 50, "empty": 100} {
		t.Run(name, func(t *testing.T) {
			tr := setOut(t)
			tr.ben.Pay(tr.ada, 7)
			if spent > 0 {
				tr.ada.In(tr.holm).Pay(tr.cai, spent)
			}
			unasked := tr.holm.Books.Clone()
			tr.recallAdasPurse()
			tr.loadsAgain(7)
			tr.getsGift(tr.fara)
			tr.announce(tr.restore(tr.holm, unasked)[0])
			tr.reopen(tr.holm)
			tr.correctFor(tr.holm, tr.fara)
			tr.correctFor(tr.holm, tr.skerry)
			tr.Settle()
			tr.owesNothing(100-spent, 27)
		})
	}
}

func TestARecallThatALoadOvertookLeavesWhatWasPaidAfterThatLoad(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.asks()
	tr.loads()
	tr.getsGift(tr.holm)
	tr.owesNothing(100, 27)
}

func TestAPurseKeepsWhatItsHolderHasCalledBackFromItsWayHome(t *testing.T) {
	tr := setOut(t)
	purse := tr.ada.In(tr.holm)
	purse.Order(order.Cancel{Destination: tr.skerry.ID, Index: purse.Order(order.SendHome{Region: tr.holm.ID}).Number})
	tr.skerry.Unload(tr.holm.Load(tr.skerry, certificate.Controls))
	tr.getsGift(tr.holm)
	tr.owesNothing(0, 120)
}

func TestAPurseWhoseHomeRefusesItsMoneyForwardsNoMore(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	forgotten := d.skerry.Member("forgotten", 50)
	forgotten.Order(order.LoadPurse{Region: d.holm.ID, Amount: 30})
	d.Settle()
	d.recover(d.skerry, backup)
	purse := forgotten.In(d.holm)
	purse.Order(order.SendHome{Region: d.holm.ID})
	d.Settle()
	d.cai.Pay(purse, 5)
	d.holm.Unload(nil)
	if purse.Balance() != 35 {
		t.Errorf("the purse holds %d", purse.Balance())
	}
}
