package ledger

import (
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// A directory holds every account in memory, by slot.
//
// The garbage collector follows each pointer in the heap, and payments are slow while it
// does. Most accounts stay as they were opened, with a name and one key, and those are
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
	id       charter.AccountID
	keys     [1]AccountKey
	downtime uint64
}

// Names are those of the accounts that had been opened at some instant. A name never
// changes, so they can be kept, and read with no lock while the ledger goes on.
type Names struct {
	text string
	ends []uint32 // by slot
}

// Names returns them as they are now.
func (l *Ledger) Names() Names { return l.accounts.names }

// Of returns an account's name, or nothing if it was opened later.
func (n *Names) Of(id charter.AccountID) string {
	switch slot := id.Slot(); {
	case slot >= len(n.ends):
		return ""
	case slot == 0:
		return n.text[:n.ends[0]]
	default:
		return n.text[n.ends[slot-1]:n.ends[slot]]
	}
}

// plain reports whether a directoryEntry can say all of an account.
func (a *Account) plain() bool {
	return len(a.Keys) == 1 && !a.Frozen && !a.MustRecover && !a.Closed && a.Budget == 0 &&
		a.Home == charter.Address{} && !a.FrozenAtHome && !a.adopted && !a.freezeKept &&
		a.keysAsOf == 0 && a.robbedLines == 0 && a.recalledBefore == 0 && a.lastRecall == 0 && !a.awaitsThaw()
}

func (d *directory) len() int { return len(d.entries) }

// add puts an account in the next slot.
func (d *directory) add(account Account) {
	d.text.WriteString(account.Name)
	d.names = Names{d.text.String(), append(d.names.ends, uint32(d.text.Len()))}
	entry := directoryEntry{id: account.ID, downtime: account.Downtime}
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

func (d *directory) unpack(id charter.AccountID, room *Account) *Account {
	entry := &d.entries[id.Slot()]
	if entry.whole != 0 {
		return d.whole[entry.whole-1]
	}
	*room = Account{ID: entry.id, Name: d.names.Of(id), Keys: entry.keys[:], Downtime: entry.downtime}
	return room
}

// edit returns an account that exists, to be changed and then saved. Only an entry point may call it.
func (d *directory) edit(id charter.AccountID) *Account {
	entry := &d.entries[id.Slot()]
	if entry.whole == 0 {
		account := d.get(id)
		account.Keys = slices.Clone(account.Keys)
		d.whole = append(d.whole, account)
		entry.whole = uint32(len(d.whole))
	}
	return d.whole[entry.whole-1]
}
