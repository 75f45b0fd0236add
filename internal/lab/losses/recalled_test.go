package losses

import (
	"testing"
)

func TestARecalledPurseForwardsWhatReachesIt(t *testing.T) {
	endsWell(t, "recall spend:1 home retract", nil)
	endsWell(t, "recalled retract", nil)
	endsWell(t, "recalled whole", nil)
	endsWell(t, "recalled gift:2", nil)
	endsWell(t, "recalled gift:3", nil)
}

func TestARecallObeyedAgainLeavesWhatWasGivenSinceALoad(t *testing.T) {
	endsWell(t, "reloaded settle reopened:2", nil)
}
