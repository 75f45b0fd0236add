package ledger

import (
	"math"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Memory is by slot, and has no gaps. Of all the numbers that share a slot, only
// one names an account. The others may have been given out in a history that a
// restore forgot, so they name nobody for ever: payments to them are refused, and
// no account here can reach the purses that they left abroad.

// Exists reports whether a number names an account.
func (l *Ledger) Exists(account charter.AccountID) bool {
	generation := account.Generation()
	return generation < len(l.slots) && l.slots[generation].Contains(uint64(account.Slot()))
}

func (l *Ledger) nextNumber() uint64 {
	if l.summary.Accounts == 0 {
		return uint64(charter.Treasury) // The charter may not yet name the region.
	}
	return uint64(l.home().Generation)*charter.MaxAccounts + uint64(l.summary.Accounts)
}

func (l *Ledger) canOpen(accounts int) bool {
	return int(l.summary.Accounts)+accounts <= charter.MaxAccounts && l.nextNumber()+uint64(accounts) <= math.MaxUint32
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
	slot := uint64(l.accounts.len())
	for len(l.slots) <= account.ID.Generation() {
		l.slots = append(l.slots, certificate.Interval{First: slot, End: slot})
	}
	l.slots[account.ID.Generation()].End++
	l.accounts.add(account)
	l.closed = append(l.closed, account.Closed)
	for _, held := range account.Keys {
		if !held.Revoked {
			l.holders.add(held.Key, account.ID)
		}
	}
}
