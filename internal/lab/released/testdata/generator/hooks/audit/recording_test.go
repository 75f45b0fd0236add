package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// The release has no test of what a purse of level 1 still awaits at the switch.

const aYear = 365 * 24 * 3600 * 1000

func withOldPurse(t *testing.T) (*disaster, ledgertest.Member) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	return d, d.loadAdasPurse(40)
}

func TestAnIdlePurseOfLevel1IsRecalled(t *testing.T) {
	d, _ := withOldPurse(t)
	d.switchMidway()
	d.Settle()
	d.Now += aYear
	d.ada.Order(order.SendHome{Region: 2})
	d.Settle()
}

func TestARecallOfLevel1ArrivesLate(t *testing.T) {
	d, _ := withOldPurse(t)
	d.ada.Order(order.SendHome{Region: 2})
	d.switchMidway()
	d.Now += aYear
	d.Settle()
}

func TestARecallOfLevel1WaitsForAThaw(t *testing.T) {
	d, purse := withOldPurse(t)
	d.holm.AsRegistrars(order.Freeze{Account: purse.Account, Frozen: true})
	d.ada.Order(order.SendHome{Region: 2})
	d.Settle()
	d.switchMidway()
	d.Settle()
	d.holm.AsRegistrars(order.Freeze{Account: purse.Account})
	d.Settle()
}

func TestARecoveryOfLevel1IsAtSea(t *testing.T) {
	d, purse := withOldPurse(t)
	purse.Secret = d.Secret("new phone")
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: purse.Secret.Key()})
	d.switchMidway()
	d.Settle()
	d.spends(purse, 1)
}
