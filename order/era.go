package order

import (
	"fmt"
	"math"

	"kestrelsound.coop/islandline/charter"
)

// An Era is a stretch in which a region's time has not gone back. The first is 1.
//
// A deadline that has passed comes round again if the time is put back. An order that names
// the era of its deadline expires with that era, and so never revives. Zero names none.
//
// From level 4 an era also ends at a start whose date the region's clocks do not bear out, since any deadline may have passed.
type Era uint16

const (
	// eraAt is where the era lies in an order's content.
	eraAt = len(label) + 16 + 2 + 4 + 16
	// eraShift is the width of the deadline, with which the era shares eight bytes.
	eraShift = 48
)

// EraAfter returns the era of a region whose time has gone back so many times.
func EraAfter(setBacks uint64) Era { return Era(min(setBacks, math.MaxUint16-1) + 1) }

// EndedBefore reports whether an order that names this era has expired in another.
func (e Era) EndedBefore(present Era) bool { return e != 0 && e < present }

// EraEnded reports whether the order has expired with its era. A draft is weeks on its way among its signers,
// so only a step back ends it. drafts is the era that the last such step began.
func (o *Order) EraEnded(present, drafts Era) bool {
	if o.Account == charter.Treasury && o.ID.IsDraft() {
		return o.Era.EndedBefore(drafts)
	}
	return o.Era.EndedBefore(present)
}

func (o *Order) checkDeadline() error {
	switch {
	case o.NotAfter < 0 || o.NotAfter > lastTime:
		return fmt.Errorf("%w: a time is before 1970 or after the year 9999", ErrMalformed)
	case o.Era != 0 && o.NotAfter == 0:
		return fmt.Errorf("%w: only an order with a deadline names an era", ErrMalformed)
	}
	return o.checkRelayed()
}
