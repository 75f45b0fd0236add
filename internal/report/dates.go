package report

import (
	"sort"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// dateNext returns the time that the next event bears, or the one to which the region's time later went back,
// since it does so only to undo a false jump. So a date cuts the whole history in one place.
func (r *reader) dateNext(event *ledger.Event) charter.Time {
	for len(r.later) > 0 && r.later[0].Events <= r.read {
		r.later = r.later[1:]
	}
	r.read++
	return r.undoJump(event.Time(), r.later)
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
	return r.timeline.Slices[slice] < r.within || r.undoJump(export.Settled, steps[next:]) < r.Until
}

// dateOf returns a time's date in the report's zone, as that date's midnight in UTC.
func (r *Report) dateOf(at charter.Time) time.Time {
	year, month, day := at.UTC().In(r.Zone).Date()
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
}

func (r *Report) timestamp(at charter.Time) string { return at.UTC().In(r.Zone).Format(time.RFC3339) }

// Period gives the first and the last second that the report covers, with their offsets from UTC.
func (r *Report) Period() string { return period(r.From, r.Until, r.Zone) }

func period(from, until charter.Time, zone *time.Location) string {
	first := "the ledger's beginning"
	if from != 0 {
		first = from.UTC().In(zone).Format(time.RFC3339)
	}
	return "from " + first + " to " + (until - 1).UTC().In(zone).Format(time.RFC3339)
}
