package adversary

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// From firstWithMandates to twice that, every seventh seed has an insider give and end mandates, and collect under them.
// No seed that another test has pinned is among those.
const firstWithMandates = 21_000_007

// nextOfMandate names true mandates and the present period, which the dice never find.
// To collect takes two accounts, so a thief of the registrars' keys first recovers some.
func (a *insider) nextOfMandate(in *region, account charter.AccountID) order.Body {
	name := pick(a.dice, "rent", "rent", "dues")
	if account == charter.Treasury && a.chance(0.3) {
		return in.View.Replacing(order.Recover{Account: pick(a.dice, a.members...).Account, Key: pick(a.dice, a.secrets...).Key()})
	}
	collect := order.Collect{Name: name, Period: order.Day.At(a.Now)}
	for held := range in.View.MandatesTo(account, name, 0) {
		collect.Period = held.Every.At(a.Now)
		collect.Rows = append(collect.Rows, order.Charge{From: held.Payer, Amount: 1 + charter.Amount(a.IntN(5))})
	}
	switch given := in.View.Mandates(account); {
	case len(collect.Rows) > 0 && a.chance(0.7):
		return collect
	case len(given) > 0 && a.chance(0.3):
		ended := pick(a.dice, given...)
		return order.EndMandate{Payee: ended.Payee, Name: ended.Name}
	}
	payees := []charter.AccountID{pick(a.dice, a.members...).Account}
	for _, secret := range a.secrets {
		payees = append(payees, in.View.AccountsOf(secret.Key(), ledger.MaxMandates)...)
	}
	return order.GiveMandate{Payee: pick(a.dice, payees...), Name: name, Cap: 3 + charter.Amount(a.IntN(20)), Every: pick(a.dice, order.Day, order.Month)}
}
