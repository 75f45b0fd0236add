package losses

import (
	"testing"

	"kestrelsound.coop/islandline/internal/knownbug"
)

func TestARecallReachesAPurseThatARollbackPastTheSwitchForgot(t *testing.T) {
	if knownbug.StillFails(t, "a-recall-after-a-rollback-past-the-switch-misses-the-purse", "it holds money that was recalled") {
		return
	}
	endsWell(t, "switch allow rollback:2 runbook rollback:1 ask", nil)
}

func TestAFreezeReachesAForgottenPurseWhoseOnlyLoadWasWaived(t *testing.T) {
	if knownbug.StillFails(t, "a-freeze-misses-a-purse-whose-only-load-was-waived", "a key that cannot spend at home spends the purse") {
		return
	}
	endsWell(t, "ambush reopened:2 forge:old-phone mint:founder backup load cure:1 swaps settle older:1", nil)
}
