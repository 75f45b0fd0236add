package store

import "testing"

func TestOnlyALongAndDenseWalkAsksForPagesInRuns(t *testing.T) {
	for _, c := range []struct{ postings, gap, runs uint64 }{{50, 1, 0}, {1000, 1, 15}, {1000, 4, 59}, {1000, 7, 0}} {
		w, runs := walk{first: 1 << 20}, uint64(0)
		for i := range c.postings {
			if w.wantsMore(w.first - i*c.gap) {
				runs++
			}
		}
		if runs != c.runs {
			t.Errorf("%d postings, %d pages apart, asked for %d runs", c.postings, c.gap, runs)
		}
	}
}
