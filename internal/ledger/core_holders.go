package ledger

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/charter"
)

// holders lead from the start of a key to an account that probably has it. They are only
// a hint, which may differ between replicas, and no rule may depend on them.
type holders map[uint32]charter.AccountID

func startOf(key charter.Key) uint32 { return binary.LittleEndian.Uint32(key[:]) }

// add keeps an earlier hint, so that nobody can displace a member's by listing their key.
func (h *holders) add(key charter.Key, account charter.AccountID) {
	if *h == nil {
		*h = holders{}
	}
	if _, taken := (*h)[startOf(key)]; !taken {
		(*h)[startOf(key)] = account
	}
}

func (h *holders) remove(key charter.Key, account charter.AccountID) {
	if (*h)[startOf(key)] == account {
		delete(*h, startOf(key))
	}
}

// SurelyHeldBy returns an account that is not in doubt, if memory alone shows that a key may
// read it. For a purse it returns the first of the same member's, so that a new one is no new holder.
// It does for nearly every key that has one. For the rest, ask View.AccountsOf.
func (l *Ledger) SurelyHeldBy(key charter.Key) (charter.AccountID, bool) {
	account, found := l.holders[startOf(key)]
	access := l.Access(account, key)
	if !found || !access.MayRead || access.InDoubt {
		return 0, false
	}
	if l.purses.visitors.Has(l.Slot(account)) {
		account = l.accounts.get(account).FirstPurse()
	}
	return account, true
}
