package prefetch

import (
	"math"
	"slices"
	"testing"
)

func TestAHintBeyondTheTableIsHarmless(t *testing.T) {
	table := []uint64{1, 2, 3}
	for _, indexes := range [][]uint32{nil, {0, 2}, {3, math.MaxUint32}} {
		Elements(table, indexes)
		Elements([]uint64(nil), indexes)
	}
	if !slices.Equal(table, []uint64{1, 2, 3}) {
		t.Errorf("the table has become %v", table)
	}
}
