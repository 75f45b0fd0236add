package losses

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestARecalledPurseForwardsWhatReachesIt(t *testing.T) {
	if knownbug.StillFails(t, "a-recall-obeyed-again-takes-a-later-gift", `money is stranded`) {
		return
	}
	endsWell(t, "recalled forward retract", nil)
	endsWell(t, "recalled forward whole", nil)
	endsWell(t, "recall forward spend:1 home retract", nil)
	endsWell(t, "recalled forward gift:2", nil)
	endsWell(t, "recalled forward gift:3", nil)
}

func TestARecallObeyedAgainLeavesWhatWasGivenSinceALoad(t *testing.T) {
	if knownbug.StillFails(t, "a-recall-obeyed-again-takes-a-later-gift", `no recall asked for`) {
		return
	}
	endsWell(t, "reloaded forward settle reopened:2", nil)
}
