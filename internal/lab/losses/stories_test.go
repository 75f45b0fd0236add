package losses

import "testing"

func TestARecallReachesAPurseThatARollbackPastTheSwitchForgot(t *testing.T) {
	endsWell(t, "switch allow rollback:2 runbook rollback:1 ask", nil)
}

func TestAFreezeReachesAForgottenPurseWhoseOnlyLoadWasWaived(t *testing.T) {
	endsWell(t, "ambush reopened:2 forge:old-phone mint:founder backup load cure:1 swaps settle older:1", nil)
}

func TestHomePaysNoDebtOfAThiefsPurseWhoseLoadItOnceBooked(t *testing.T) {
	endsWell(t, "ambush mint:own-purse restart:1 correct:1 mint:own-purse rob:3", nil)
}

func TestAForgedLoadThatWentHomeIsCollectedThoughLevel1CorrectedIt(t *testing.T) {
	endsWell(t, "legacy load rollback:2 settle ask runbook thief:1 runbook", nil)
}
