package ingress

import (
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A delivery may bring both room under a cap and cancels of the exports that wait for it. Its parcels come
// through several nodes, in any order. So the leader lets in none of a source's exports while control
// that it is known to have written is still coming.

const (
	// controlPatience is how long awaited control may stand still before it counts as lost with its
	// delivery. It outlasts an election and an unload's retries. The next delivery may be weeks away.
	controlPatience = 30 * time.Second
	// statementPatience is the wait after an amendment, which can make room, for the statements
	// behind it. They say how much control there is.
	statementPatience = 5 * time.Second
)

// awaitedControl is what the leader waits for. Only the caller of Release uses it.
type awaitedControl struct {
	charter   uint64
	amendedAt time.Time
	waits     map[charter.RegionID]controlWait
}

// A controlWait is for the control below an index. That is fixed as the wait
// begins, or else a source that kept writing would never be let in.
type controlWait struct {
	end     uint64
	missing uint64 // zero once the wait is over
	began   time.Time
	movedAt time.Time // when some of it last came, or some that it may be queued behind
}

func (a *awaitedControl) noteCharter(now time.Time, number uint64) {
	if number != a.charter {
		a.charter, a.amendedAt = number, now
	}
}

// cleared returns the sources whose exports may be let in. The charter's number must have been read after them.
func (a *awaitedControl) cleared(now time.Time, number uint64, inbound []ledger.Inbound) (sources []charter.RegionID) {
	if a.noteCharter(now, number); now.Sub(a.amendedAt) < statementPatience {
		a.waits = nil
		return nil
	}
	waits := make(map[charter.RegionID]controlWait)
	var oldestMoved time.Time
	for _, from := range inbound {
		wait, moved := a.waits[from.Source].next(now, from)
		if moved && (oldestMoved.IsZero() || wait.began.Before(oldestMoved)) {
			oldestMoved = wait.began
		}
		waits[from.Source] = wait
	}
	for _, from := range inbound {
		wait := waits[from.Source]
		// In an unload it may be queued behind another source's. Only a wait that is as old counts, so this ends.
		if !oldestMoved.IsZero() && !oldestMoved.After(wait.began) {
			wait.movedAt = now
		}
		if wait.missing > 0 && now.Sub(wait.movedAt) >= controlPatience {
			wait = controlWait{end: from.Written.End}
		}
		if waits[from.Source] = wait; from.Admissible && wait.missing == 0 {
			sources = append(sources, from.Source)
		}
	}
	a.waits = waits
	return sources
}

// next begins another wait if the last is over, and reports whether any awaited control has come.
func (w controlWait) next(now time.Time, from ledger.Inbound) (_ controlWait, moved bool) {
	if w.missing == 0 {
		if from.Written.End <= w.end {
			return w, false
		}
		w = controlWait{end: from.Written.End, began: now, movedAt: now}
	}
	before := w.missing
	w.missing = 0
	for gap := range from.Received.Missing(certificate.Interval{First: min(from.Written.First, w.end), End: w.end}) {
		w.missing += gap.Len()
	}
	return w, w.missing < before
}
