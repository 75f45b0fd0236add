package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// From firstWithClaims to twice that, every seventh seed has an insider open placeholders, print letters and claim with them.
// No seed that another test has pinned is among those.
const firstWithClaims = 7_000_007

// nextOfClaim gives the true numbers and proofs, which the dice never find.
func (a *insider) nextOfClaim(in *region) order.Body {
	unclaimed := slices.DeleteFunc(slices.Collect(in.View.Accounts()), func(account ledger.Account) bool { return !account.Unclaimed() })
	if len(unclaimed) == 0 || a.chance(0.1) {
		return order.Open{Members: []order.Member{{Key: order.MemberHash{byte(a.IntN(256))}.Placeholder()}}}
	}
	account := pick(a.dice, unclaimed...).ID
	letter := in.View.Letter(account)
	held := slices.IndexFunc(a.secrets, func(secret *charter.Secret) bool { return secret.Key() == letter.Key })
	if held < 0 || a.chance(0.3) {
		return order.Letters{Letters: []order.Letter{{Account: account, Number: letter.Number + 1, Key: pick(a.dice, a.secrets...).Key()}}}
	}
	return order.NewClaim(a.Charter.Network, charter.Address{Region: in.ID, Account: account}, pick(a.dice, a.secrets...).Key(), a.secrets[held])
}

// judgeClaim is for an order that was accepted. No honest officer prints a letter, so a claim takes two of his keys.
func (a *insider) judgeClaim(signed *order.Signed) {
	if signed.Body.Kind() == order.KindClaim && a.role != Registrars {
		fail("the %s claims an account alone: %s", a.role, brief(signed.Body))
	}
}
