package seeds

import "testing"

func TestASeedChangesWithItsCommitAndItsPurposeAndNothingElse(t *testing.T) {
	seed := Fresh("storm").Uint64()
	if again := derive(Origin(), "storm").Uint64(); again != seed {
		t.Errorf("one commit gave %d and then %d", seed, again)
	}
	if derive("another commit", "storm").Uint64() == seed || Fresh("flood").Uint64() == seed {
		t.Error("another commit or purpose gave the same seed")
	}
}
