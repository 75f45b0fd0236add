package consensus

import "testing"

// window returns what the window comes to when a round takes roundMs, and each
// bulk entry in the window adds costMs to the time that all of them take.
func window(roundMs, costMs int64) int {
	const allowance = 12
	var p pacing
	for now := int64(0); now < 3*memoryMs; now += roundMs {
		p.committed(now, roundMs)
		p.applied(2*roundMs+costMs*int64(minWindow+p.extra), allowance)
	}
	return int(minWindow + p.extra)
}

func TestTheBulkWindowFollowsWhatEntriesCost(t *testing.T) {
	for _, c := range []struct {
		name            string
		roundMs, costMs int64
		least, most     int
	}{
		{"cheap entries fill it", 1, 1, maxWindow, maxWindow},
		{"dearer ones get the allowance", 1, 3, 4, 5},
		{"a slow disk is not held against them", 30, 3, 4, 5},
		{"in a busy hour they still move", 1, 100, minWindow, minWindow},
	} {
		if got := window(c.roundMs, c.costMs); got < c.least || got > c.most {
			t.Errorf("%s: the window is %d, want %d to %d", c.name, got, c.least, c.most)
		}
	}
}
