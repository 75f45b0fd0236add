package losses

import (
	"testing"

	"kestrelsound.coop/islandline/internal/knownbug"
)

func TestHomePaysNoDebtOfAThiefsPurseWhoseLoadItOnceBooked(t *testing.T) {
	if knownbug.StillFails(t, "home-pays-a-thiefs-purse-whose-load-it-booked", "the traders have not gained what Ada has lost") {
		return
	}
	endsWell(t, "ambush mint:own-purse restart:1 correct:1 mint:own-purse rob:3", nil)
}

func TestAForgedLoadThatWentHomeIsCollectedThoughLevel1CorrectedIt(t *testing.T) {
	if knownbug.StillFails(t, "a-forged-load-that-level-1-corrected-is-kept", "the traders have not gained what Ada has lost") {
		return
	}
	endsWell(t, "legacy load rollback:2 settle ask runbook thief:1 runbook", nil)
}
