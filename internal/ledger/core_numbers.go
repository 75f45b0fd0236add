package ledger

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/charter"
)

// A number must never name two members, even in two histories of one region. A restore
// begins a new generation, which has numbers of its own. But a region that is rolled back
// by hand cannot tell that from a power cut, and may notice nothing at all. So numbers are
// drawn at random, and two histories share one only by chance.
//
// A number that was given in a forgotten history names nobody: payments to it are
// refused, and no account here can reach the purses that it left abroad.

// Exists reports whether a number names an account.
func (l *Ledger) Exists(account charter.AccountID) bool {
	_, found := l.accounts.names.slots.Of(account)
	return found
}

// Slot returns how many accounts the books held before one that exists.
func (l *Ledger) Slot(account charter.AccountID) int { return l.accounts.slot(account) }

// AccountIn returns the number of the account in a slot that has one.
func (l *Ledger) AccountIn(slot int) charter.AccountID { return l.accounts.names.slots.numbers[slot] }

// Slot returns where the books would hold an account. If its number was given in order,
// that slot may be empty, or another account's.
func (v View) Slot(account charter.AccountID) (slot int, found bool) {
	if slot, inOrder := account.Slot(); inOrder {
		return slot, true
	}
	drawn, found := v.count(drawnTable, key(uint64(account)))
	return int(drawn), found
}

// maxDraws bounds the search for free numbers. With a million accounts scattered over
// the first generation's range, the longest list finds no room once in a million times.
const maxDraws = 64

// freeNumbers returns the first of so many consecutive numbers for new accounts.
// Holders says who they are for, which is what two histories differ in.
func (l *Ledger) freeNumbers(count int, holders []byte) charter.AccountID {
	generation := l.home().Generation
	inOrder := charter.AccountID(generation*charter.MaxAccounts + l.summary.Accounts)
	if generation == 0 && l.summary.Accounts <= l.charter.NumberedInOrder {
		return inOrder
	}
	first, end := charter.DrawnRange(generation)
	// The pool is secret, so nobody can choose a key that draws a forgotten member's number.
	draw := l.derive(append(appendKey([]byte("number"), uint64(l.now)), holders...))
	for range maxDraws {
		drawn := charter.AccountID(first + binary.BigEndian.Uint64(draw[:])%(end-first-uint64(count)))
		if l.allFree(drawn, count) {
			return drawn
		}
		draw = l.derive(draw[:])
	}
	return inOrder // These are always free, so a crowded range turns nobody away.
}

func (l *Ledger) allFree(first charter.AccountID, count int) bool {
	for i := range charter.AccountID(count) {
		if l.Exists(first + i) {
			return false
		}
	}
	return true
}

func (l *Ledger) canOpen(accounts int) bool {
	return int(l.summary.Accounts)+accounts <= charter.MaxAccounts && l.home().Generation < charter.NumberedGenerations
}

// maxAdmitted is how many members one registrar's key may open accounts for, or invite. No
// number is ever free again, so one dishonest registrar must not be able to use them all. This
// is more than the whole cooperative, and a fifth of [charter.MaxAccounts]. It is a variable for a test's sake.
var maxAdmitted uint64 = 2_000_000

// admit counts members against the first signer who is a registrar and has room for them.
// It reports false, and changes nothing, if none has.
func (l *Ledger) admit(signers []charter.Key, members int) bool {
	for _, registrar := range l.serving(signers) {
		admitted, _ := l.view.count(admittedTable, registrar[:])
		admitted += uint64(members)
		if admitted <= maxAdmitted {
			l.putCount(admittedTable, registrar[:], admitted)
			return true
		}
	}
	return false
}

// seat puts an account in memory, in the next slot.
func (l *Ledger) seat(account Account) {
	l.accounts.add(account)
	l.repeatFlags(&account)
	if member, is := account.placeholder(); is {
		l.offices.placeholders[member] = account.ID
	}
	for _, held := range account.Keys {
		if !held.Revoked {
			l.holders.add(held.Key, account.ID)
		}
	}
}
