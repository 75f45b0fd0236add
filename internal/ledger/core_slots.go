package ledger

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/prefetch"
)

// Slots lead from an account's number to its slot: how many accounts were opened before it.
// Memory is by slot, and has no gaps. A copy can be read with no lock while the original grows.
type Slots struct {
	numbers []charter.AccountID // by slot
	// same is how many of the first numbers are their own slots, as in a rehearsal.
	// To know that spares each credit a miss of the cache.
	same charter.AccountID
	// table is a hash table of the drawn numbers, with linear probing. An entry is a number and then its
	// slot, or zero, and is written once. Nobody chooses a drawn number, so nobody can crowd it.
	table []atomic.Uint64
	drawn int
}

// Of returns the slot of a number that has been added.
func (s *Slots) Of(number charter.AccountID) (slot int, found bool) {
	if number < s.same {
		return int(number), true
	}
	if slot, inOrder := number.Slot(); inOrder {
		return slot, slot < len(s.numbers) && s.numbers[slot] == number
	}
	if len(s.table) == 0 {
		return 0, false
	}
	entry := s.entryFor(number).Load()
	if slot = int(uint32(entry)); charter.AccountID(entry>>32) != number || slot >= len(s.numbers) {
		return 0, false // It may have been added since this copy was made.
	}
	return slot, true
}

// noSlot stands for that of a number which has none.
const noSlot = math.MaxUint32

// appendAll is Of for many numbers. It asks for their entries first, so that the misses of the cache overlap.
func (s *Slots) appendAll(slots []uint32, numbers []uint64) []uint32 {
	const step = 32 // About as many misses as a core can have under way.
	for some := range slices.Chunk(numbers, step) {
		var homes [step]uint32
		for i, number := range some {
			homes[i] = uint32(s.home(charter.AccountID(number)))
		}
		prefetch.Elements(s.table, homes[:len(some)])
		for _, number := range some {
			slot, found := s.Of(charter.AccountID(number))
			if slots = append(slots, uint32(slot)); !found {
				slots[len(slots)-1] = noSlot
			}
		}
	}
	return slots
}

// home is where the search for a number begins. The factor, 2^64 over the golden ratio, parts consecutive ones.
func (s *Slots) home(number charter.AccountID) uint64 {
	at, _ := bits.Mul64(uint64(number)*0x9e3779b97f4a7c15, uint64(len(s.table)))
	return at
}

// entryFor returns the entry that has a number, or else the empty one where it belongs.
func (s *Slots) entryFor(number charter.AccountID) *atomic.Uint64 {
	for at := s.home(number); ; at = (at + 1) & uint64(len(s.table)-1) {
		if entry := s.table[at].Load(); entry == 0 || charter.AccountID(entry>>32) == number {
			return &s.table[at]
		}
	}
}

// Add gives a number the next slot.
func (s *Slots) Add(number charter.AccountID) {
	if number == s.same && int(number) == len(s.numbers) {
		s.same++
	}
	s.numbers = append(s.numbers, number)
	if _, inOrder := number.Slot(); inOrder {
		return
	}
	// Up to half full, four numbers in five are found at once, and a mispredicted branch costs as much as the rest.
	if s.drawn++; 2*s.drawn > len(s.table) {
		s.grow()
	}
	s.entryFor(number).Store(uint64(number)<<32 | uint64(len(s.numbers)-1))
}

// grow leaves the old table to the copies.
func (s *Slots) grow() {
	old := s.table
	s.table = make([]atomic.Uint64, max(2*len(old), 8))
	for i := range old {
		if entry := old[i].Load(); entry != 0 {
			s.entryFor(charter.AccountID(entry >> 32)).Store(entry)
		}
	}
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
	l.purses.retired.Set(slot, account.Retired)
	l.purses.visitors.Set(slot, account.Visitor())
}
