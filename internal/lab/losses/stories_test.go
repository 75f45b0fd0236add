package losses

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestARecallReachesAPurseThatARollbackPastTheSwitchForgot(t *testing.T) {
	endsWell(t, "switch allow rollback:2 runbook rollback:1 ask", nil)
}

func TestAFreezeReachesAForgottenPurseWhoseOnlyLoadWasWaived(t *testing.T) {
	endsWell(t, "ambush reopened:2 forge:old-phone mint:founder backup load cure:1 swaps settle older:1", nil)
}

func TestHomePaysNoDebtOfAThiefsPurseWhoseLoadItOnceBooked(t *testing.T) {
	endsWell(t, "ambush mint:own-purse restart:1 correct:1 mint:own-purse rob:3", nil)
}

func TestARefundThatWasMadeAgainAndNoLongerFitsGoesBackWhole(t *testing.T) {
	endsWell(t, "again settle backup older:1 older:2 most settle reopened:2", nil)
	endsWell(t, "again settle reopened:2 most", nil)
}

func TestAHomecomingOfALaterLoadIsNoExcuseForItself(t *testing.T) {
	stage(t, 2, func(a attack) {
		a.play("set-out settle ask settle restart:2 settle trust:2")
		asked := lastStep(a.all("ask"))
		a.play("load settle")
		if a.sentHomeLoadsAfter(asked) {
			t.Error("a load that has stayed counts as sent home")
		}
		a.submit(a.sign(a.purse(), order.SendHome{Region: holder})) // The oracle is not told, as if the ledger had done it unasked.
		a.settle()
		defer func() {
			if cause, _ := recover().(wrong); !strings.Contains(cause.clause, "no recall asked for") {
				t.Errorf("the oracle says %q", cause.clause)
			}
		}()
		a.judgePurse()
	})
}

// Booked, it would count as the stop for that restore, which remembers a revocation that the draft lacks.
func TestAStopThatWasDraftedBeforeAPeersRestoreIsRefused(t *testing.T) {
	a := attack{T: t, world: familyNamed("debt").begin()}
	a.play("swap runbook older:1 backup older:2 freeze runbook reopened:1")
	stale := a.draft(a.region(home), a.confirmations(), a.honestly).Orders("a loss")[0]
	stale.Exports = nil // They are outdated too, and would be refused before the stops are judged.
	a.play("restore:2")
	a.hear(a.region(home))
	if refusal := a.region(home).AsTrustees(stale).Refusal; len(stale.Stops) == 0 || refusal != ledger.CorrectionOutdated {
		t.Errorf("a draft of %d stops is answered %v", len(stale.Stops), refusal)
	}
}

func TestAFreezeOutlastsARestoreThoughAThiefsCopyHadStatedItAgain(t *testing.T) {
	endsWell(t, "allowance restart:1 freeze runbook reopened:1 backup runbook thief:1", nil)
}

func TestAFreezeOutlastsARestoreThoughAThiefsCopyHadStatedItAndThawedIt(t *testing.T) {
	a := attack{T: t, world: familyNamed("keys").begin()}
	a.play("freeze settle reopened:1 backup freeze thaw settle thief:1 runbook")
	if !a.account(a.ada).Frozen || !a.account(a.purse()).FrozenAtHome {
		t.Error("the freeze is forgotten")
	}
	a.judgeBooks()
}

func TestATopUpRetiresNoPurseThatAnotherPhoneCanSpend(t *testing.T) {
	a := attack{T: t, world: familyNamed("revived").begin()}
	before := a.purse()
	a.play("reopened:1 add-by-oldest runbook allow settle")
	if !a.spends(before, before.secret) {
		t.Fatal("her other phone cannot spend the purse")
	}
	a.settle()
	if a.balance(before) != firstLoad {
		t.Errorf("after the top-up it holds %d", a.balance(before))
	}
}

func TestAPhoneThatARevivedKeyAddedSpendsThePurseOrNothing(t *testing.T) {
	endsWell(t, "theft forge:registrar runbook backup forge-revocation older:1 runbook older:1 add", nil)
	endsWell(t, "revived reopened:1 add-by-oldest", nil)
	endsWell(t, "revived rollback:1 add-by-oldest revoke", nil) // She revokes it again herself, so there is no stop.
}
