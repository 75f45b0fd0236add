package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// Slots lead from an account's number to its slot: how many accounts were opened before it.
// Memory is by slot, and has no gaps. A copy can be read with no lock while the original grows.
type Slots struct {
	numbers []charter.AccountID // by slot
	// same is how many of the first numbers are their own slots: all of them, until a restore.
	// To know that spares each credit a miss of the cache.
	same charter.AccountID
	// runs hold the drawn numbers. Each is sorted, never changes, and is more than
	// runRatio times as long as the next.
	runs [][]drawnSlot
}

type drawnSlot struct {
	number charter.AccountID
	slot   uint32
}

// runRatio keeps the runs few, with nearly every number in the first.
const runRatio = 16

// Of returns the slot of a number that has been added.
func (s *Slots) Of(number charter.AccountID) (slot int, found bool) {
	if number < s.same {
		return int(number), true
	}
	return s.search(number)
}

func (s *Slots) search(number charter.AccountID) (slot int, found bool) {
	if slot, inOrder := number.Slot(); inOrder {
		return slot, slot < len(s.numbers) && s.numbers[slot] == number
	}
	compare := func(d drawnSlot, number charter.AccountID) int { return cmp.Compare(d.number, number) }
	for _, run := range s.runs {
		if at, found := slices.BinarySearchFunc(run, number, compare); found {
			return int(run[at].slot), true
		}
	}
	return 0, false
}

// Add gives a number the next slot.
func (s *Slots) Add(number charter.AccountID) {
	newest := []drawnSlot{{number, uint32(len(s.numbers))}}
	if number == s.same && int(number) == len(s.numbers) {
		s.same++
	}
	s.numbers = append(s.numbers, number)
	if _, inOrder := number.Slot(); inOrder {
		return
	}
	kept := len(s.runs)
	for kept > 0 && len(s.runs[kept-1]) <= runRatio*len(newest) {
		kept--
		newest = mergeRuns(s.runs[kept], newest)
	}
	s.runs = append(slices.Clip(s.runs[:kept]), newest)
}

func mergeRuns(a, b []drawnSlot) []drawnSlot {
	merged := make([]drawnSlot, 0, len(a)+len(b))
	for _, next := range b {
		for len(a) > 0 && a[0].number < next.number {
			merged = append(merged, a[0])
			a = a[1:]
		}
		merged = append(merged, next)
	}
	return append(merged, a...)
}

// A SlotSet has a bit for each slot, up to the last that was ever in it.
type SlotSet []uint64

// Has reports whether a slot is in the set.
func (s SlotSet) Has(slot int) bool { return slot>>6 < len(s) && s[slot>>6]>>(slot&63)&1 != 0 }

// Set puts a slot in, or takes it out.
func (s *SlotSet) Set(slot int, in bool) {
	if in != s.Has(slot) {
		*s = append(*s, make([]uint64, max(slot>>6+1-len(*s), 0))...)
		(*s)[slot>>6] ^= 1 << (slot & 63)
	}
}

// repeatFlags keeps apart what a credit must know of an account, so that it reads no Account.
func (l *Ledger) repeatFlags(account *Account) {
	slot := l.Slot(account.ID)
	l.closed.Set(slot, account.Closed)
	l.retired.Set(slot, account.Retired)
	l.visitors.Set(slot, account.Visitor())
}
