package report

import (
	"context"
	"iter"
	"sort"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// dated yields each event with the time that it bears, or the one to which the region's time later went back,
// since it does so only to undo a false jump. So a date cuts the whole history in one place.
func (r *reader) dated(ctx context.Context, history iter.Seq[ledger.Event]) iter.Seq2[charter.Time, ledger.Event] {
	return func(yield func(charter.Time, ledger.Event) bool) {
		steps, position := r.timeline.Steps, uint64(0)
		for event := range history {
			for len(steps) > 0 && steps[0].Events <= position {
				steps = steps[1:]
			}
			if position++; ctx.Err() != nil || !yield(r.undoJump(event.Time(), steps), event) {
				return
			}
		}
	}
}

// undoJump corrects a time by the steps back that follow it.
func (r *reader) undoJump(at charter.Time, later []ledger.StepBack) charter.Time {
	if len(later) > 0 {
		at = min(at, later[0].To)
	}
	return min(at, r.Taken)
}

// settledInTime reports whether an export was settled by the period's end. That has no line
// unless the export came back, but it happened where the slice with its outcome was archived.
func (r *reader) settledInTime(export *ledger.Export) bool {
	if min(export.Settled, r.Taken) < r.Until {
		return true
	}
	outcomes := certificate.Stream{Source: export.Destination, Destination: r.Audit.Region, Kind: certificate.Controls}
	run, slice := r.view.Arrival(outcomes, export.Outcome)
	if run.Empty() || slice >= uint64(len(r.timeline.Slices)) {
		return false // It was settled before a migration.
	}
	steps := r.timeline.Steps
	next := sort.Search(len(steps), func(i int) bool { return steps[i].Slices > slice })
	return r.timeline.Slices[slice] < r.events || r.undoJump(export.Settled, steps[next:]) < r.Until
}

// dateOf returns a time's date in the report's zone, as that date's midnight in UTC.
func (r *Report) dateOf(at charter.Time) time.Time {
	year, month, day := at.UTC().In(r.Zone).Date()
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
}

func (r *Report) timestamp(at charter.Time) string { return at.UTC().In(r.Zone).Format(time.RFC3339) }

// Period gives the first and the last second that the report covers, with their offsets from UTC.
func (r *Report) Period() string {
	first := "the ledger's beginning"
	if r.From != 0 {
		first = r.timestamp(r.From)
	}
	return "from " + first + " to " + r.timestamp(r.Until-1)
}
