package backup

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestAFloodPutsABaseOffUntilItEndsOrTheLogIsVeryLong(t *testing.T) {
	const limit = 256 << 20
	for name, story := range map[string]struct {
		bytesPerSecond, seconds int64
		soonest, latest         int64 // second
	}{
		"ordinary trade":       {1 << 20, 1000, 256, 261},
		"a flood":              {20 << 20, 50, 54, 55},
		"a flood with no end":  {20 << 20, 1000, 103, 103},
		"a trickle of imports": {4 << 20, 300, 301, 305},
	} {
		var growth logGrowth
		for base := range int64(2) { // The second begins with a short log again.
			second := int64(0)
			for !growth.callsForBase(min(second, story.seconds)*story.bytesPerSecond, limit, limit, charter.Time(1000*(base*5000+second))) {
				second++
			}
			if second < story.soonest || second > story.latest {
				t.Errorf("%s: base %d is due after %d s", name, base, second)
			}
		}
	}
}

func TestBasesCopyAboutAsMuchAsTheLogHoweverLargeTheState(t *testing.T) {
	const perSecond = 1 << 20
	for _, stateBytes := range []int64{defaultLogBytes, 3 << 29, 100 << 30} {
		var growth logGrowth
		second := int64(0)
		for !growth.callsForBase(second*perSecond, defaultLogBytes, stateBytes, charter.Time(1000*second)) {
			second++
		}
		if log := second * perSecond; log < stateBytes || log > stateBytes+floodBytes {
			t.Errorf("a base of %d MiB is due after %d MiB of log", stateBytes>>20, log>>20)
		}
	}
}
