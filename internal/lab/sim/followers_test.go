package sim

import "testing"

// Stories change with the code, so this takes as many seeds as it needs to see each event.
func TestTheFollowerOutlastsACrashAtEveryStepAndNoticesAFork(t *testing.T) {
	seen := map[string]int{}
	for seed := uint64(0); seed < 8 || seen["follower crashed at every step"] == 0 || seen["follower contradicted"] == 0; seed++ {
		outcome := Run(seed, nil)
		if outcome.Failure != nil || seed == 100 {
			t.Fatalf("seed %d: %v", seed, outcome.Failure)
		}
		for event, count := range outcome.Seen {
			seen[event] += count
		}
	}
}
