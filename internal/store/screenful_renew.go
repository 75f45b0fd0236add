package store

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/cells"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// An owner is what the books knew of a slot's account at a view's instant.
type owner struct {
	account charter.AccountID
	chain   chain
	closed  uint64 // how many of its lines lie in closed volumes
}

// RenewScreenfuls takes one step of bringing the screenfuls up to the last closed volume, in a millisecond or two
// and any reads of the disk. Steps count from 0. After an error, which leaves some out of date, the next may be taken.
func (s *Store) RenewScreenfuls(step int) (more bool, err error) {
	var owners [cells.PerRun]owner
	f, err := s.freeze(func(b *books) {
		first, end := step*cells.PerRun, min((step+1)*cells.PerRun, len(b.closed))
		for slot := first; slot < end; slot++ {
			if b.closed[slot] > 0 {
				owners[slot-first] = owner{b.ledger.AccountIn(slot), b.chainIn(slot), b.closed[slot]}
			}
		}
		more = end < len(b.closed)
	})
	if err != nil {
		return false, err
	}
	return more, f.show(func(v *View) error {
		v.WaitBy(func(wait func()) error { wait(); return nil })
		return s.screenfuls.Edit(step, f.aside, func(slot int, record []byte) (renewed []byte) {
			unlessOutOfReach(func() { renewed = f.renewScreenful(owners[slot%cells.PerRun], record) })
			return renewed
		})
	})
}

// renewScreenful returns nil if the record is up to date.
func (f *frozenBooks) renewScreenful(o owner, record []byte) []byte {
	old := readScreenful(record, o.account, f.labels)
	if o.closed == 0 || old.newest == o.closed {
		return nil
	}
	f.knownAccount, f.knownChain = o.account, &o.chain
	renewed, fits := beginScreenful(make([]byte, 0, cells.RecordBytes), o.account, volume.Last(f.labels), o.closed), false
	for l := range f.linesBack(o.account, o.closed, func() screenful { return old }) {
		if renewed, fits = l.append(renewed); !fits || l.Seq+screenfulLines-1 == o.closed {
			break
		}
	}
	return renewed
}
