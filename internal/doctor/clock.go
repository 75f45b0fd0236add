package doctor

import (
	"slices"
	"time"
)

// A region ignores a clock that is further out than this, and raises clock_wrong.
const clockTolerance = 5 * time.Minute

// Clock compares this machine's clock with the times that a region's ready nodes have just told.
func Clock(now time.Time, told []time.Time) Finding {
	if len(told) == 0 {
		return clock.is(Warning, "it says %s, and no node is ready to compare that with", now.Format(time.RFC3339)).then("Compare it with a clock that you trust.")
	}
	ahead := now.Sub(slices.SortedFunc(slices.Values(told), time.Time.Compare)[len(told)/2]).Round(time.Second)
	if ahead.Abs() > clockTolerance {
		return clock.is(Fault, "it says %s, and the region's time is %s", now.Format(time.RFC3339), now.Add(-ahead).Format(time.RFC3339)).
			then(`Set it. If it is the region that is wrong, see "Clocks" in docs/operate.md.`)
	}
	return clock.is(OK, "it is within %v of the region's time", ahead.Abs()+time.Second)
}
