package ledger

import (
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const letterTable Table = 121 // account: its latest letter

// A Letter lets its holder claim an account, with one registrar. See journal/claims.md.
type Letter struct {
	Number     uint32
	Key        charter.Key
	By         []charter.Key // the officers who signed for it, and so may know its secret
	Generation uint32        // the region's, when it was given
}

func (letter *Letter) code(c *coder) {
	number(c, &letter.Number, &letter.Generation)
	c.fixed(letter.Key[:])
	list(c, &letter.By, func(officer *charter.Key) { c.fixed(officer[:]) })
}

// Letter returns an account's latest, which has the number 0 if there has been none.
func (v View) Letter(account charter.AccountID) (letter Letter) {
	v.get(letterTable, key(uint64(account)), &letter)
	return letter
}

// Letters yields each account's latest.
func (v View) Letters() iter.Seq2[charter.AccountID, Letter] {
	return func(yield func(charter.AccountID, Letter) bool) {
		for key, letter := range keyedRows[Letter](v, letterTable, 1) {
			if !yield(narrow[charter.AccountID](key[0]), letter) {
				return
			}
		}
	}
}

// Stands reports whether a letter can still be used. A lost history may have replaced it or used it up.
// And an officer who has left may be back under another key.
func (v View) Stands(letter Letter, in *charter.Region) bool {
	left := func(officer charter.Key) bool { return !in.Approves(officer) }
	return letter.Number > 0 && letter.Generation >= v.summary().Fence.Generation && !slices.ContainsFunc(letter.By, left)
}

// KnownTo reports whether an officer may know the letter's secret.
func (letter Letter) KnownTo(officer charter.Key) bool {
	return officer == letter.Key || slices.Contains(letter.By, officer)
}

// Unclaimed reports whether the account was opened under a placeholder, and has had no other key.
func (a *Account) Unclaimed() bool {
	_, is := a.placeholder()
	return is && len(a.Keys) == 1
}

// placeholder heeds only the key that an account was opened with. Anyone can add a key later, or list one for a purse.
func (a *Account) placeholder() (member order.MemberHash, is bool) {
	if a.Visitor() || a.ID == charter.Treasury || len(a.Keys) == 0 {
		return member, false
	}
	return order.ParsePlaceholder(a.Keys[0].Key)
}

func (l *Ledger) mayBeClaimed(id charter.AccountID) Refusal {
	if refusal := l.mayCareFor(id); refusal != Accepted {
		return refusal
	}
	if !l.accounts.get(id).Unclaimed() {
		return AlreadyClaimed
	}
	return Accepted
}

func (l *Ledger) giveLetters(signed *order.Signed, given order.Letters) Refusal {
	listed := map[charter.AccountID]bool{}
	for _, letter := range given.Letters {
		if refusal := l.mayBeClaimed(letter.Account); refusal != Accepted {
			return refusal
		}
		if listed[letter.Account] || letter.Number != l.view.Letter(letter.Account).Number+1 {
			return Superseded
		}
		listed[letter.Account] = true
	}
	by := l.EntitledSigners(signed)
	for _, letter := range given.Letters {
		l.put(letterTable, key(uint64(letter.Account)), &Letter{letter.Number, letter.Key, by, l.home().Generation})
	}
	return Accepted
}

// claim gives an account its first true key. Nobody has been able to spend from it, so unlike a recovery it has nothing of a thief's to end.
func (l *Ledger) claim(signed *order.Signed, claim order.ClaimAccount) Refusal {
	if refusal := l.mayBeClaimed(claim.Account); refusal != Accepted {
		return refusal
	}
	account, letter := l.accounts.edit(claim.Account), l.view.Letter(claim.Account)
	switch {
	case account.Closed:
		return AccountClosed
	case account.MustRecover || account.Keys[0].Revoked || len(l.view.Purses(account.ID)) > 0:
		return RecoverFirst
	case !l.view.Stands(letter, l.inOffice()) || !claim.ProvedBy(letter.Key, l.charter.Network, l.summary.Region):
		return WrongLetter
	case len(slices.DeleteFunc(l.EntitledSigners(signed), letter.KnownTo)) == 0:
		return OwnLetter
	case l.view.everHad(account.ID, claim.Key) || account.hasTwinOf(claim.Key):
		return KeyKnown
	}
	l.noteLastOf(order.Subject{Kind: order.KindRecover, Number: uint64(account.ID)}, &signed.Order)
	l.takeKey(account, account.Keys[0].Key, forEver)
	l.giveKey(account, AccountKey{Key: claim.Key})
	l.saveAccount(account)
	l.note(account.ID, Recovered, &signed.Order, claim.Key.String())
	return Accepted
}

// opensTwice reports whether a list would give a member a second open account under her placeholder.
func (l *Ledger) opensTwice(members []order.Member) bool {
	if l.Level() < charter.GateClaims {
		return false
	}
	listed := map[order.MemberHash]bool{}
	for _, opening := range members {
		member, is := order.ParsePlaceholder(opening.Key)
		if !is {
			continue
		}
		last, opened := l.offices.placeholders[member]
		if listed[member] || opened && !l.closed.Has(l.Slot(last)) {
			return true
		}
		listed[member] = true
	}
	return false
}
