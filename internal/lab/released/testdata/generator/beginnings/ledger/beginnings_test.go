package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestBeginnings(t *testing.T) {
	defer ledgertest.WriteSaved()
	ledgertest.NewAtLevel1(2).Save("founded at level 1")
	ledgertest.NewAtLevel2(2).Save("founded at level 2")

	s := tellOf(t, ledgertest.NewAtLevel2(2))
	for n := range byte(3) {
		if _, err := s.payUnder(s.newPurse(), order.ID{7, n}, 1); err != nil {
			t.Fatal(err)
		}
		s.Now++
	}
	s.Save("three purses have each paid under an id")

	s = tellOf(t, ledgertest.NewAtLevel2(2))
	cancels := s.refundTwoPayments()
	s.Clone().Save("two payments of a sale are refunded, with 0 cancels")
	claimed := s.Clone()
	s.cancelRefund(cancels[0])
	s.Clone().Save("two payments of a sale are refunded, with 1 cancels")
	s.cancelRefund(cancels[1])
	claimed.ToLevel3()
	ledgertest.Beginning{Network: s.Network, Backups: []*ledgertest.Books{claimed.Ledgers[1].Books}}.Save("two payments of a sale are refunded, with 2 cancels")
}
