package ledger

import "fmt"

// A Hold keeps a region read-only after a long outage. It may have been given up for lost
// meanwhile, and restored on other machines that have spent the same money. In a split no
// message would tell it so. Only its officers can know, and so no peer or amendment ends a hold.
type Hold struct {
	// Outage is how many milliseconds the region was off. It is zero if there is no hold.
	Outage int64
	// Since is the elapsed time at which the region came back.
	Since int64
}

// On reports whether the region is held.
func (h Hold) On() bool { return h.Outage > 0 }

// OnHold reports whether the region is read-only after a long outage.
func (v View) OnHold() bool { return v.summary().Fence.Hold.On() }

// ErrOnHold rejects whatever would move money during a hold. To a member or a courier it is ErrFenced.
var ErrOnHold error = errOnHold{}

type errOnHold struct{}

func (errOnHold) Error() string {
	return "the region was off for a long time, and is read-only until its operator says that it has not been restored on other machines"
}

func (errOnHold) Is(target error) bool { return target == ErrFenced }

// NoteOutage takes how many milliseconds the region was off before the next entry.
// The time between a backup and its restore is no outage of the restored region's.
func (l *Ledger) NoteOutage(outage int64) {
	l.summary.Downtime += uint64(outage)
	if outage > l.charter.MaxOutage().Milliseconds() && !l.summary.Fence.Unnumbered() {
		l.summary.Fence.Hold = Hold{Outage: outage, Since: l.elapsed}
	}
}

// Reopen ends a hold. It names which, so that a word delivered twice cannot end a later one.
func (l *Ledger) Reopen(since int64) {
	if l.summary.Fence.Hold.Since == since {
		l.summary.Fence.Hold = Hold{}
	}
}

// WaitSeconds returns how much longer a restored region must run before its fence can be lifted.
func (f Fence) WaitSeconds(elapsed int64) int64 { return (max(f.NotBefore-elapsed, 0) + 999) / 1000 }

// checkWaited keeps a fence up until the former machines, if they have stayed off, would be held.
func (f *Fence) checkWaited(elapsed int64) error {
	if wait := f.WaitSeconds(elapsed); wait > 0 {
		return fmt.Errorf("%w: the former machines could still start and spend, so submit this again in %d seconds, or have the trustees state that they are destroyed",
			ErrFenced, wait)
	}
	return nil
}
