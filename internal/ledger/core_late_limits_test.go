package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus/clock"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const msPerDay = 24 * 60 * 60 * 1000

// robbed gives Ada a limit of 50 and a thief. It returns him, and a function that sends an order just after he has asked for no limit.
func (s *story) robbed() (thief ledgertest.Member, overtaken func(*order.Signed) ledger.Receipt) {
	thief = s.ada
	thief.Secret = charter.NewSecret()
	s.accepted(s.ada.Order(order.AddKey{Key: thief.Secret.Key()}))
	s.accepted(s.ada.Order(order.SetLimit{Daily: 50}))
	return thief, func(signed *order.Signed) ledger.Receipt {
		s.Helper()
		s.accepted(s.decides(saves(thief, order.SetLimit{})))
		return s.decides(signed)
	}
}

func TestAMemberLowersHerLimitThoughAThiefKeepsChangingIt(t *testing.T) {
	if knownbug.StillFails(t, "a-thief-can-hold-off-a-lower-limit", "her lower limit is superseded") {
		return
	}
	s := tell(t)
	_, overtaken := s.robbed()
	if got := overtaken(saves(s.ada, order.SetLimit{Daily: 5})).Refusal; got != ledger.Accepted {
		t.Errorf("her lower limit is %s", got.Code())
	}
}

func TestAThiefWhoKeepsChangingALimitGetsNoRaiseAndIsShutOut(t *testing.T) {
	s := tell(t)
	thief, overtaken := s.robbed()
	for range 4 {
		overtaken(saves(s.ada, order.SetLimit{Daily: 50}))
		s.Now += msPerDay / 2
		s.refused(thief.Pay(s.ben, 51), ledger.OverDailyLimit)
	}
	s.accepted(overtaken(saves(s.ada, order.RevokeKey{Key: thief.Secret.Key()})))
	s.accepted(s.decides(saves(s.ada, order.SetLimit{Daily: 5})))
	s.passesTheDeepAudit()
}

func TestAnOverdueOrderThatNamesNoEraExpiresInAHiddenBlackout(t *testing.T) {
	if knownbug.StillFails(t, "a-hidden-blackout-spares-what-names-no-era", "Ben has been paid a day late") {
		return
	}
	s := tell(t)
	unsigned := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 7}, s.ada.Secret).Order
	unsigned.NotAfter = s.Now + 60_000
	signed, err := unsigned.Sign(s.ada.Secret)
	if err != nil {
		t.Fatal(err)
	}

	stopped := int64(s.Now)
	clocks := clock.Readings{Clocks: []int64{stopped, stopped + msPerDay, stopped + msPerDay}, Majority: 3}
	back := clock.Stamp{Date: stopped, Set: true}.Next(0, clocks).Restart()
	s.Now = charter.Time(back.Date)
	s.skerry.SetEra(order.EraAfter(back.SetBacks), charter.Time(back.TakenBack))
	if s.decides(signed).Refusal == ledger.Accepted {
		t.Error("Ben has been paid a day late")
	}
}
