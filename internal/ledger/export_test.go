package ledger

import "testing"

// LimitGaps lowers the limit on a stream's gaps until the test ends.
func LimitGaps(t *testing.T, gaps int) {
	was := maxGaps
	maxGaps = gaps
	t.Cleanup(func() { maxGaps = was })
}

// RecordRows counts the rows that hold records of this region's streams.
func RecordRows(v View) (count int) {
	for range v.Scan(recordTable, nil, nil) {
		count++
	}
	return count
}

// LimitAdmitted lowers the limit on one registrar's members until the test ends, and returns what it was.
func LimitAdmitted(t *testing.T, members uint64) (was uint64) {
	was = maxAdmitted
	maxAdmitted = members
	t.Cleanup(func() { maxAdmitted = was })
	return was
}
