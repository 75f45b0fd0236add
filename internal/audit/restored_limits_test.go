package audit_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// restoreAtItsLevel activates nothing, unlike restore.
func (d *disaster) restoreAtItsLevel(region *ledgertest.Region, backup *ledgertest.Books) {
	region.Restart(backup.Clone())
	region.PutUpFence()
	region.NumberFence(uint64(d.Now))
	d.announce(d.NewGeneration(region.ID))
}

func TestADailyLimitCanBeLoweredBehindTheFenceAndNotRaised(t *testing.T) {
	d := beforeDisaster(t)
	d.restoreAtItsLevel(d.skerry, d.skerry.Books.Clone())
	for _, step := range []struct {
		daily  charter.Amount
		lowers bool
	}{{0, false}, {20, true}, {5, true}, {6, false}, {0, false}} {
		_, _, err := d.skerry.Submit(d.skerry.Sign(d.ada.Account, order.SetLimit{Daily: step.daily}, d.ada.Secret))
		if step.lowers && err != nil || !step.lowers && !errors.Is(err, ledger.ErrFenced) {
			t.Errorf("a limit of %d got %v", step.daily, err)
		}
	}
	d.correct(d.skerry)
	if refusal := d.ada.Pay(d.ben, 6).Refusal; refusal != ledger.OverDailyLimit {
		t.Errorf("a payment over the limit is answered %v", refusal)
	}
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}

func TestAForgottenPaymentCountsAgainstTheDailyLimitOnceItIsCorrected(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.SetLimit{Daily: 30})
	backup := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 20)
	d.Settle()
	d.restoreAtItsLevel(d.skerry, backup)
	d.correct(d.skerry)
	if refusal := d.ada.Pay(d.ben, 11).Refusal; refusal != ledger.OverDailyLimit {
		t.Errorf("a payment over the limit is answered %v", refusal)
	}
	if refusal := d.ada.Pay(d.ben, 10).Refusal; refusal != ledger.Accepted {
		t.Errorf("the rest of the limit is answered %v", refusal)
	}
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}

func TestATreasurysForgottenPaymentCountsAgainstItsLimitOnceItIsCorrected(t *testing.T) {
	d := beforeDisaster(t)
	treasury := d.skerry.Treasury()
	d.ada.Pay(treasury, 100)
	d.announce(d.SetTreasuryLimit(30))
	backup := d.skerry.Books.Clone()
	treasury.Pay(d.cai, 20)
	d.Settle()
	d.restoreAtItsLevel(d.skerry, backup)
	d.correct(d.skerry)
	if refusal := treasury.Pay(d.ben, 11).Refusal; refusal == ledger.Accepted {
		t.Errorf("a payment over the limit is answered %v", refusal)
	}
	if refusal := treasury.Pay(d.ben, 10).Refusal; refusal != ledger.Accepted {
		t.Errorf("the rest of the limit is answered %v", refusal)
	}
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}
