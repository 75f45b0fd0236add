package schedule

import (
	"testing"
	"testing/synctest"
	"time"
)

func timeYield(b *Brake) time.Duration {
	began := time.Now()
	b.Yield()
	return time.Since(began)
}

func TestABrakeHoldsWorkForAsLongAsAMomentsNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var until time.Time
		b := &Brake{Pressed: func() bool { return time.Now().Before(until) }}
		for _, need := range []time.Duration{0, longestHold / 2, longestHold, 0, longestHold} {
			until = time.Now().Add(need)
			if held := timeYield(b); held != need {
				t.Errorf("work was held for %v of %v", held, need)
			}
			time.Sleep(holdRatio * need)
		}
	})
}

func TestABrakeThatIsNeverReleasedLeavesWorkMostOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, work = time.Millisecond, 20 * time.Second
		b := &Brake{Pressed: func() bool { return true }}
		var held time.Duration
		for range work / step {
			held += timeYield(b)
			time.Sleep(step)
		}
		if held < work/holdRatio || held > work/holdRatio+longestHold+holdCheck {
			t.Errorf("%v of work was held for %v", work, held)
		}
	})
}
