package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// refundTwoPayments has Ada pay one sale twice. Cai refunds each payment, and no boat takes the refunds.
func (s *story) refundTwoPayments() {
	for try := range byte(2) {
		s.accepted(s.paySale(s.ada, 1, try, 15))
		s.skerry.Sail(s.holm)
		s.accepted(s.cai.Order(order.Refund{Posting: lastLine(s.cai), Amount: 15}))
	}
}

func TestATraderWhoCancelsBothRefundsOfASaleKeepsItOnce(t *testing.T) {
	fresh := tell(t)
	fresh.refundTwoPayments()
	for name, s := range map[string]*story{
		"today":                     fresh,
		"refunded at level 2":       tellOf(t, ledgertest.Saved("two payments of a sale are refunded, with 0 cancels").Network),
		"cancelled once at level 2": tellOf(t, ledgertest.Saved("two payments of a sale are refunded, with 1 cancels").Network),
	} {
		t.Run(name, func(t *testing.T) {
			s.T = t
			for _, refund := range slices.Collect(s.holm.View.Pending(s.cai.Account)) {
				s.cancelRefund(order.Cancel{Destination: refund.Destination, Index: refund.Index})
			}
			s.Settle()
			s.has(s.cai, 15)
			s.has(s.ada, 85)
			s.passesTheDeepAudit()
		})
	}
}

// Ada pays one sale from home and from two purses. Cai refunds all or part, and cancels. Boats come in any order.
func TestNoOrderOfRefundsAndCancelsLeavesATraderMoreThanThePrice(t *testing.T) {
	const price = 2
	for seed := range uint64(150) {
		s, random := tellAmong(t, 3), rand.New(rand.NewPCG(seed, 0))
		voe := s.Ledgers[2]
		s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 30}))
		s.accepted(s.ada.Order(order.LoadPurse{Region: voe.ID, Amount: 30}))
		s.Settle()
		payers := []ledgertest.Member{s.ada, s.ada.In(voe), s.ada.In(s.holm)}
		for step := range byte(40) {
			payer := payers[random.IntN(len(payers))]
			switch refunds := slices.Collect(s.holm.View.Pending(s.cai.Account)); random.IntN(8) {
			case 0, 1:
				if s.paySale(payer, 1, step, price); payer.Region != s.holm {
					payer.Region.Sail(s.holm)
				}
			case 2, 3, 4:
				amount := charter.Amount(min(price, 1+random.IntN(5)))
				for i, line := range s.holm.Books.Postings(s.cai.Account) {
					if line.Amount > 0 && line.Kind != ledger.Returned {
						s.cai.Order(order.Refund{Posting: uint64(i + 1), Amount: amount})
					}
				}
			case 5, 6:
				if len(refunds) > 0 {
					refund := refunds[random.IntN(len(refunds))]
					to := s.Ledgers[refund.Destination-1]
					s.cai.Order(order.Cancel{Destination: to.ID, Index: refund.Index})
					to.Unload(s.holm.Load(to, control))
					s.holm.Unload(to.Load(s.holm, control))
				}
			case 7:
				s.holm.Sail(voe)
			}
			if s.cai.Balance() > price {
				t.Fatalf("seed %d, step %d: the trader holds %d", seed, step, s.cai.Balance())
			}
		}
		s.passesTheDeepAudit()
	}
}

// The books follow the rule of level 2, and claim to have activated level 3 before the cancels.
func TestTheDeepAuditFindsASaleThatWasKeptTwiceAtLevel3(t *testing.T) {
	const levelTable = 60
	saved := ledgertest.Saved("two payments of a sale are refunded, with 2 cancels")
	s := tellOf(t, saved.Network)
	s.has(s.cai, 30)
	s.passesTheDeepAudit()
	for key, row := range saved.Backups[0].Scan(levelTable, nil, nil) {
		s.holm.Books.Put(levelTable, key, row)
	}
	report, _ := audit.Deep(t.Context(), s.Founding, s.holm.Books)
	if found := fmt.Sprint(report.Findings); !strings.Contains(found, "refund") {
		t.Errorf("the deep audit finds %s", found)
	}
}
