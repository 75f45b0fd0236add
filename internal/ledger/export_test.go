package ledger

import "testing"

// LimitGaps lowers the limit on a stream's gaps until the test ends.
func LimitGaps(t *testing.T, gaps int) {
	was := maxGaps
	maxGaps = gaps
	t.Cleanup(func() { maxGaps = was })
}
