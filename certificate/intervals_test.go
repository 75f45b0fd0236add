package certificate_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
)

// runsOf is the model: the runs of a value in a list of flags.
func runsOf(flags []bool, value bool, within certificate.Interval) (runs []certificate.Interval) {
	for index := within.First; index < within.End; index++ {
		switch last := len(runs) - 1; {
		case flags[index] != value:
		case last >= 0 && runs[last].End == index:
			runs[last].End++
		default:
			runs = append(runs, span(index, index+1))
		}
	}
	return runs
}

func TestIntervalsAgreeWithAListOfFlags(t *testing.T) {
	const size = 8000
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(longest uint64) certificate.Interval {
			first := random.Uint64N(size)
			return span(first, min(size, first+random.Uint64N(longest)))
		}
		var set certificate.Intervals
		flags := make([]bool, size)
		for step := range 6000 {
			added, asked := draw(3), draw(12)
			if step > 3000 && step%200 == 0 {
				added = draw(size / 2) // Long enough to swallow whole pages.
			}
			set.Add(added)
			for index := added.First; index < added.End; index++ {
				flags[index] = true
			}
			missing := runsOf(flags, false, asked)
			if !slices.Equal(slices.Collect(set.Missing(asked)), missing) || set.Covers(asked) != (missing == nil) || set.Contains(asked.First) != flags[asked.First] {
				t.Fatalf("seed %d, step %d: wrong about %v", seed, step, asked)
			}
			if step%200 == 0 {
				set = checkedCopy(t, &set, flags)
			}
		}
	}
}

func checkedCopy(t *testing.T, set *certificate.Intervals, flags []bool) (stored certificate.Intervals) {
	clone := set.Clone()
	set.Add(span(1, 1000))
	raw, _ := clone.AppendBinary(nil)
	want := runsOf(flags, true, span(0, uint64(len(flags))))
	if err := stored.UnmarshalBinary(raw); err != nil || !slices.Equal(slices.Collect(stored.All()), want) || stored.Len() != len(want) {
		t.Fatalf("the set is not the fewest intervals of its indexes (%v)", err)
	}
	if gap := slices.Index(append(flags[:len(flags):len(flags)], false), false); stored.Prefix() != uint64(gap) {
		t.Fatalf("the prefix is %d, want %d", stored.Prefix(), gap)
	}
	return stored
}

func BenchmarkAddingIndexesInRandomOrder(b *testing.B) {
	order := rand.New(rand.NewPCG(1, 1)).Perm(400_000) // 100,000 intervals at the worst
	for b.Loop() {
		var set certificate.Intervals
		for _, index := range order {
			set.Add(span(uint64(index), uint64(index)+1))
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(order)), "ns/index")
}
