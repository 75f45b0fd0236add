package clock_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestADeadlinePassesInABlackoutThoughOneOfThreeClocksIsSlow(t *testing.T) {
	if knownbug.StillFails(t, "a-slow-clock-hides-a-blackout", `the deadline has not passed`) {
		return
	}
	r := found(t)
	deadline := r.now + 2*minute
	r.now += day
	if r.run(0, 0, 0, -day); r.stamp.Date <= deadline {
		t.Error("a day later, the deadline has not passed")
	}
}
