package check

import (
	"cmp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

func isOutage(f record.Fault) bool     { return f.Outage }
func strikesNodes(f record.Fault) bool { return !f.LinksOnly }

// lastsUnexcused reports whether a wait reaches the limit once the time of the
// region's faults that excuse it is taken out. A fault excuses only its own time.
func (m *model) lastsUnexcused(limit time.Duration, region charter.RegionID, from, until record.Time, excuses func(record.Fault) bool) bool {
	left := until.Sub(from)
	if left < limit {
		return false
	}
	faults := slices.DeleteFunc(slices.Clone(m.Faults), func(f record.Fault) bool { return f.Region != region || !excuses(f) })
	slices.SortFunc(faults, func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	for _, fault := range faults {
		start := max(from, fault.From)
		end := min(until, fault.Until)
		if start < end {
			left -= end.Sub(start)
			from = end // Faults may overlap.
		}
	}
	return left >= limit
}
