package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// claims are what the history makes of the accounts that were opened under placeholders.
type claims struct {
	lastOpened map[order.MemberHash]*account
	letters    map[charter.AccountID]ledger.Letter
}

func (d *deep) notePlaceholder(a *account, firstKey charter.Key) {
	if member, is := order.ParsePlaceholder(firstKey); is {
		if d.claims.lastOpened == nil {
			d.claims.lastOpened = map[order.MemberHash]*account{}
		}
		d.claims.lastOpened[member] = a
	}
}

func (d *deep) checkOpensOnce(r *ruling, members ...order.Member) {
	listed := map[order.MemberHash]bool{}
	for _, opening := range members {
		if member, is := order.ParsePlaceholder(opening.Key); is && d.past4 {
			last := d.claims.lastOpened[member]
			d.forbid(r, listed[member] || last != nil && !last.closed, "one of its members had an account")
			listed[member] = true
		}
	}
}

// isUnclaimed goes by the row's keys only for the first, which is checked against the history at the end.
func (a *account) isUnclaimed() bool {
	if a.purse != nil || len(a.row.Keys) == 0 {
		return false
	}
	first := a.row.Keys[0].Key
	_, is := order.ParsePlaceholder(first)
	isOther := func(key charter.Key) bool { return key != first }
	return is && !slices.ContainsFunc(a.keys, isOther) && (len(a.revoked) == 0 || len(a.revoked) == 1 && a.revoked[first.Hash()].key == first)
}

func (d *deep) giveLetters(r *ruling, given order.Letters, signers []charter.Key) {
	d.forbid(r, !d.past4, "it needs level 4")
	home := d.serving()
	if home == nil {
		return // It has been reported as forged.
	}
	if d.claims.letters == nil {
		d.claims.letters = map[charter.AccountID]ledger.Letter{}
	}
	by := slices.DeleteFunc(signers, func(key charter.Key) bool { return !home.Approves(key) })
	for _, letter := range given.Letters {
		d.forbid(r, !d.inCare(r, letter.Account).isUnclaimed(), "an account had been claimed")
		d.forbid(r, letter.Number != d.claims.letters[letter.Account].Number+1, "a letter did not follow the last")
		d.claims.letters[letter.Account] = ledger.Letter{Number: letter.Number, Key: letter.Key, By: by, Generation: home.Generation}
	}
}

func (d *deep) claimAccount(r *ruling, claim order.ClaimAccount, signers []charter.Key) {
	a, letter, home := d.inCare(r, claim.Account), d.claims.letters[claim.Account], d.serving()
	if home == nil {
		return
	}
	hasLeft := func(officer charter.Key) bool { return !home.Approves(officer) }
	isOtherRegistrar := func(key charter.Key) bool {
		return slices.Contains(home.Registrars, key) && key != letter.Key && !slices.Contains(letter.By, key)
	}
	d.forbid(r, !a.isUnclaimed() || a.closed || a.mustRecover || a.everHeld(claim.Key), "the account could not be claimed")
	d.forbid(r, letter.Number == 0 || !claim.ProvedBy(letter.Key, r.Network, r.Region), "the account's letter had not signed for that key")
	d.forbid(r, letter.Generation < d.restoredInto || slices.ContainsFunc(letter.By, hasLeft), "the letter had lapsed")
	d.forbid(r, !slices.ContainsFunc(signers, isOtherRegistrar), "its registrar had printed the letter")
	d.last[order.Subject{Kind: order.KindRecover, Number: uint64(claim.Account)}] = r.Digest()
	for _, key := range slices.Clone(a.keys) {
		a.revoke(key)
	}
	a.keys = []charter.Key{claim.Key}
	d.note(r, claim.Account, ledger.Recovered, claim.Key.String())
}

// lettersStand keeps whoever holds a backup from slipping in a letter of his own, or striking his name from one.
func (d *deep) lettersStand() bool {
	return maps.EqualFunc(maps.Collect(d.view.Letters()), d.claims.letters, func(a, b ledger.Letter) bool {
		return a.Number == b.Number && a.Key == b.Key && a.Generation == b.Generation && slices.Equal(a.By, b.By)
	})
}
