package ledger_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

func TestOldPursesAreRetiredAFewAtAStepAndEachOnce(t *testing.T) {
	network := ledgertest.NewAtLevel3(3)
	home, abroad := network.Ledgers[0], network.Ledgers[1:]
	ada := home.Member("Ada", 100)
	var travellers []ledgertest.Member
	for i := range 2*ledger.PursesPerStep + 1 {
		travellers = append(travellers, home.Member(fmt.Sprint("traveller ", i), 0))
		for _, region := range abroad {
			ledger.GiveOldPurse(home.Ledger, travellers[i].Account, region.ID)
		}
	}
	told := func() (records int) {
		for _, region := range abroad {
			records += int(home.Size(home.Stream(region.ID, certificate.Controls)))
		}
		return records
	}
	for _, region := range network.Ledgers {
		region.Activate()
	}
	if home.Releasable() {
		t.Fatal("purses are to be retired before the switch")
	}
	if _, err := home.Take(network.Switch()); err != nil || told() != 0 {
		t.Fatalf("the switch itself retired %d purses (%v)", told(), err)
	}
	for home.Releasable() {
		before := told()
		if _, err := home.Release(network.Now); err != nil || told() == before || told()-before > ledger.PursesPerStep {
			t.Fatalf("a step retired %d purses (%v)", told()-before, err)
		}
		home.Flush()
		home.Restart(home.Books)
		if refusal := ada.Pay(travellers[0], 1).Refusal; refusal != ledger.Accepted {
			t.Fatalf("a payment between two steps got %s", refusal.Code())
		}
		if told() < len(travellers)*len(abroad) == home.View.HasRetiredOldPurses(travellers[len(travellers)-1].Account) {
			t.Errorf("after %d purses the books misstate whether the last is retired", told())
		}
	}
	if told() != len(travellers)*len(abroad) {
		t.Errorf("%d records were sent for %d purses", told(), len(travellers)*len(abroad))
	}
	for _, traveller := range travellers {
		for _, region := range abroad {
			if traveller.Anchor(region).IsZero() {
				t.Fatalf("account %d still has a purse with no anchor in region %d", traveller.Account, region.ID)
			}
		}
	}
}

func TestTheDeepAuditFindsAnOldPurseThatOutlivedTheSwitch(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.skerry.Activate()
	s.holm.Activate()
	s.skerry.Unload([][]byte{s.Switch()})
	s.auditsFindNothing()
	ledger.GiveOldPurse(s.skerry.Ledger, s.ada.Account, s.holm.ID)
	if deep, err := audit.Deep(t.Context(), s.Founding, s.skerry.Books); err != nil || len(deep.Findings) != 1 {
		t.Errorf("the deep audit finds %v (%v)", deep.Findings, err)
	}
}

func TestOldPursesAreListedAFewAtATime(t *testing.T) {
	s := tell(t)
	const purses = 2*ledger.PursesPerStep + 1
	for home := range charter.AccountID(purses) {
		ledger.OpenPurse(s.holm.Ledger, charter.Address{Region: s.skerry.ID, Account: home + 1}, charter.Anchor{byte(home % 2)})
	}
	s.holm.Flush()
	listed, pages := map[charter.AccountID]int{}, 0
	for from, more := charter.AccountID(0), true; more; pages++ {
		var page []charter.AccountID
		page, from = s.holm.View.OldPurses(s.skerry.ID, from)
		for _, purse := range page {
			if listed[purse]++; listed[purse] > 1 {
				t.Errorf("purse %d is listed twice", purse)
			}
		}
		more = from != 0
	}
	if len(listed) != purses/2+1 || pages != 3 {
		t.Errorf("%d purses are listed in %d pages", len(listed), pages)
	}
}
