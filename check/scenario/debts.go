package scenario

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/order"
)

// debts has a restore forget a member's payment abroad, whose money she then spends again. It also forgets
// a freeze, and comes between a traveller's request for her purse and that request's arrival.
func debts(t *trial) {
	const forgotten, kept, load charter.Amount = 900, 100, 400
	lost, abroad := t.Regions()[0], t.Regions()[1]
	home := func() *crowd.Visit { return t.crowd.Visit(t.Region(lost.ID)) }
	pay := func(payer, payee crowd.Member, amount charter.Amount) {
		v := home()
		v.Must(v.Sign(payer, order.Pay{To: payee.Address, Amount: amount}))
	}
	holds := func(promised int, member crowd.Member, want charter.Amount, when string) {
		got := t.summaryOf(t.regionOf(member), member).Balance
		t.Record.Expect(promised, got == want, "%s, %s holds %d, and not %d", when, t.written(member), got, want)
	}
	v := home()
	members := v.Open(3, 1000)
	debtor, friend, suspect, treasury := members[0], members[1], members[2], v.Town.Treasury
	payee, traveller := t.crowd.Visit(abroad).Open(1, 0)[0], v.OpenTraveller(1000)
	v.Must(v.Sign(traveller, order.LoadPurse{Region: abroad.ID, Amount: load}))
	purse := t.purseOf(abroad, traveller)
	reserves := t.summaryOf(lost, treasury).Balance
	t.settle()

	heal := t.cutLinks(abroad)
	v.Must(v.Sign(traveller, order.SendHome{Region: abroad.ID}))
	restored := t.forget(lost, func() {
		t.byHand(v, t.crowd.Visit(abroad), debtor, order.Pay{To: payee.Address, Amount: forgotten})
		t.Do("account", "freeze", t.written(suspect))
	})
	heal()
	t.Run("resend")
	state := t.summaryOf(restored, suspect).State
	t.Record.Expect(promise.KeptStops, state == "frozen", "after a restore and a resend, an account that had been frozen is %s", state)
	pay(debtor, friend, 1000-kept)
	t.together(func(t *trial) { t.correctAfterReopening(restored) }, func(t *trial) { t.killSome(restored) })

	const debt = forgotten - kept
	holds(promise.Debts, debtor, 0, "after the corrections")
	holds(promise.Debts, payee, forgotten, "after the corrections")
	holds(promise.Debts, treasury, reserves-debt, "while it stands in for a debt")
	pay(friend, debtor, debt/2)
	holds(promise.Debts, debtor, 0, "with half of her debt left")
	t.emptySome(restored)
	t.killAll(restored)
	pay(friend, debtor, debt)
	holds(promise.Debts, debtor, debt/2, "with her debt repaid")
	holds(promise.Debts, treasury, reserves, "with the debt repaid")
	t.isWholeAgain(promise.Debts)
	holds(promise.Recalls, purse, 0, "after its recall and a restore")
	holds(promise.Recalls, traveller, 1000, "after her purse's recall and a restore")
}
