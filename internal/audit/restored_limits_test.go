package audit_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func atLevels2And3(t *testing.T, story func(d *disaster, level3 bool)) {
	story(beforeDisasterIn(t, ledgertest.NewAtLevel2(2)), false)
	story(beforeDisaster(t), true)
}

// restoreAtItsLevel activates nothing, unlike restore.
func (d *disaster) restoreAtItsLevel(region *ledgertest.Region, backup *ledgertest.Books) {
	region.Restart(backup.Clone())
	region.PutUpFence()
	region.NumberFence(uint64(d.Now))
	d.announce(d.NewGeneration(region.ID))
}

func TestADailyLimitCanBeLoweredBehindTheFenceAndNotRaised(t *testing.T) {
	atLevels2And3(t, func(d *disaster, level3 bool) {
		d.restoreAtItsLevel(d.skerry, d.skerry.Books.Clone())
		for _, step := range []struct {
			daily  charter.Amount
			lowers bool
		}{{0, false}, {20, true}, {5, true}, {6, false}, {0, false}} {
			_, _, err := d.skerry.Submit(d.skerry.Sign(d.ada.Account, order.SetLimit{Daily: step.daily}, d.ada.Secret))
			if passes := step.lowers && level3; passes && err != nil || !passes && !errors.Is(err, ledger.ErrFenced) {
				t.Errorf("level 3 is %v, and a limit of %d got %v", level3, step.daily, err)
			}
		}
		d.correct(d.skerry)
		if refusal := d.ada.Pay(d.ben, 6).Refusal; (refusal == ledger.OverDailyLimit) != level3 {
			t.Errorf("level 3 is %v, and a payment over the limit is answered %v", level3, refusal)
		}
		if found := d.deep(d.skerry); len(found) > 0 {
			t.Errorf("the deep audit finds %v", found)
		}
	})
}

func TestAForgottenPaymentCountsAgainstTheDailyLimitOnceItIsCorrected(t *testing.T) {
	atLevels2And3(t, func(d *disaster, level3 bool) {
		d.ada.Order(order.SetLimit{Daily: 30})
		backup := d.skerry.Books.Clone()
		d.ada.Pay(d.cai, 20)
		d.Settle()
		d.restoreAtItsLevel(d.skerry, backup)
		d.correct(d.skerry)
		if refusal := d.ada.Pay(d.ben, 11).Refusal; (refusal == ledger.OverDailyLimit) != level3 {
			t.Errorf("level 3 is %v, and a payment over the limit is answered %v", level3, refusal)
		}
		if refusal := d.ada.Pay(d.ben, 10).Refusal; refusal != ledger.Accepted {
			t.Errorf("the rest of the limit is answered %v", refusal)
		}
		if found := d.deep(d.skerry); len(found) > 0 {
			t.Errorf("the deep audit finds %v", found)
		}
	})
}

func TestATreasurysForgottenPaymentCountsAgainstItsLimitOnceItIsCorrected(t *testing.T) {
	atLevels2And3(t, func(d *disaster, level3 bool) {
		treasury := d.skerry.Treasury()
		d.ada.Pay(treasury, 100)
		d.announce(d.SetTreasuryLimit(30))
		backup := d.skerry.Books.Clone()
		treasury.Pay(d.cai, 20)
		d.Settle()
		d.restoreAtItsLevel(d.skerry, backup)
		d.correct(d.skerry)
		if refusal := treasury.Pay(d.ben, 11).Refusal; (refusal != ledger.Accepted) != level3 {
			t.Errorf("level 3 is %v, and a payment over the limit is answered %v", level3, refusal)
		}
		if refusal := treasury.Pay(d.ben, 10).Refusal; refusal != ledger.Accepted {
			t.Errorf("the rest of the limit is answered %v", refusal)
		}
		if found := d.deep(d.skerry); len(found) > 0 {
			t.Errorf("the deep audit finds %v", found)
		}
	})
}
