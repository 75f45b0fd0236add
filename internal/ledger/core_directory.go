package ledger

import (
	"slices"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A directory holds every account in memory, by slot.
//
// The garbage collector follows each pointer in the heap, and payments are slow while it
// does. Most accounts stay as they were opened, with a name, one key and a limit, and those are
// kept with no pointers. Any other has an Account of its own.
type directory struct {
	entries []directoryEntry
	text    strings.Builder // of all the names
	names   Names
	whole   []*Account
}

type directoryEntry struct {
	// whole is one more than the account's index in directory.whole. If it is zero, the
	// other fields are all that there is to know.
	whole    uint32
	keys     [1]AccountKey
	downtime uint64
	limit    certificate.Limit
}

// Names are those of the accounts that had been opened at some instant. A name never
// changes, so they can be kept, and read with no lock while the ledger goes on.
type Names struct {
	text  string
	ends  []uint32 // by slot
	slots Slots
}

// Names returns them as they are now.
func (l *Ledger) Names() Names { return l.accounts.names }

// Of returns an account's name, or nothing if it was opened later.
func (n *Names) Of(id charter.AccountID) string {
	slot, found := n.slots.Of(id)
	if !found {
		return ""
	}
	return n.In(slot)
}

// Len returns how many slots have names.
func (n *Names) Len() int { return len(n.ends) }

// In returns the name in one of them.
func (n *Names) In(slot int) string {
	if slot == 0 {
		return n.text[:n.ends[0]]
	}
	return n.text[n.ends[slot-1]:n.ends[slot]]
}

// plain reports whether a directoryEntry can say all of an account.
func (a *Account) plain() bool {
	return len(a.Keys) == 1 && !a.Frozen && !a.MustRecover && !a.Loaded && !a.Closed && a.Budget == 0 &&
		a.Home == charter.Address{} && !a.isSwept() && a.eldest == 0 && !a.FrozenAtHome && !a.adopted && !a.freezeKept &&
		!a.freezeLost && !a.doubtedFreeze && !a.freezeRetold && a.doubtedAtLoss == 0 && a.loadedInTurn == 0 && a.correctedRecall == 0 && a.lastAsked == 0 &&
		a.keysAsOf == 0 && a.robbedLines == 0 && a.recalledBefore == 0 && a.lastRecall == 0 && !a.awaitsThaw() && a.heldSince == 0
}

func (d *directory) len() int { return len(d.entries) }

// slot returns that of an account that exists.
func (d *directory) slot(id charter.AccountID) int {
	if slot, inOrder := id.Slot(); inOrder {
		return slot
	}
	slot, found := d.names.slots.Of(id)
	if !found {
		broken("there is no account %d", id)
	}
	return slot
}

// add puts an account in the next slot.
func (d *directory) add(account Account) {
	d.text.WriteString(account.Name)
	d.names.text = d.text.String()
	d.names.ends = append(d.names.ends, uint32(d.text.Len()))
	d.names.slots.Add(account.ID)
	entry := directoryEntry{downtime: account.Downtime, limit: account.Limit}
	if account.plain() {
		entry.keys[0] = account.Keys[0]
	} else {
		d.whole = append(d.whole, new(account))
		entry.whole = uint32(len(d.whole))
	}
	d.entries = append(d.entries, entry)
}

// get returns an account that exists, to be read and neither changed nor kept. It is
// short enough to be inlined, so that the copy is on its caller's stack.
func (d *directory) get(id charter.AccountID) *Account { return d.unpack(id, new(Account)) }

// unpack needs room that is zero.
func (d *directory) unpack(id charter.AccountID, room *Account) *Account {
	slot := d.slot(id)
	entry := &d.entries[slot]
	if entry.whole != 0 {
		return d.whole[entry.whole-1]
	}
	room.ID, room.Name, room.Keys = id, d.names.In(slot), entry.keys[:]
	room.Downtime, room.Limit = entry.downtime, entry.limit
	return room
}

// keysOf, limitOf and homeOf are get for one field. A payment asks for several, and a whole Account is slow to fill.

func (d *directory) keysOf(id charter.AccountID) []AccountKey {
	entry := &d.entries[d.slot(id)]
	if entry.whole != 0 {
		return d.whole[entry.whole-1].Keys
	}
	return entry.keys[:]
}

func (d *directory) limitOf(id charter.AccountID) certificate.Limit {
	entry := &d.entries[d.slot(id)]
	if entry.whole != 0 {
		return d.whole[entry.whole-1].Limit
	}
	return entry.limit
}

func (d *directory) homeOf(id charter.AccountID) charter.Address {
	if entry := &d.entries[d.slot(id)]; entry.whole != 0 {
		return d.whole[entry.whole-1].Home
	}
	return charter.Address{}
}

// edit returns an account that exists, to be changed and then saved. Only an entry point may call it.
func (d *directory) edit(id charter.AccountID) *Account {
	entry := &d.entries[d.slot(id)]
	if entry.whole == 0 {
		account := d.get(id)
		account.Keys = slices.Clone(account.Keys)
		d.whole = append(d.whole, account)
		entry.whole = uint32(len(d.whole))
	}
	return d.whole[entry.whole-1]
}
