package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (s *story) decides(signed *order.Signed) ledger.Receipt {
	s.Helper()
	receipt, _, err := s.skerry.Submit(signed)
	if err != nil {
		s.Fatal(err)
	}
	return receipt
}

// refundAcrossARollback signs a refund of Ada's payment, with or without its time, and sends it once that line is Dee's.
func refundAcrossARollback(s *story, dated bool, want ledger.Refusal) {
	dee := s.skerry.Member("dee", 100)
	snapshot := s.skerry.Books.Clone()
	paid := s.ada.Pay(s.ben, 30)
	refund := order.Refund{Posting: 2, Amount: 30}
	if dated {
		refund.Received = paid.Time
	}
	signed, _ := order.Order{Network: s.Charter.Network, Region: s.skerry.ID, Account: s.ben.Account, Body: refund}.Sign(s.ben.Secret)
	s.skerry.Restart(snapshot)
	s.Now++
	s.accepted(dee.Pay(s.ben, 30))
	if receipt := s.decides(signed); receipt.Refusal != want || dee.Balance() != 70 {
		s.Errorf("Ada's refund is %v, and Dee holds %d", receipt.Refusal, dee.Balance())
	}
}

func TestARefundInDoubtAcrossARollbackPaysNobodyElse(t *testing.T) {
	refundAcrossARollback(tell(t), true, ledger.NotRefundable)
}

func TestAnUndatedRefundInDoubtAcrossARollbackPaysNobodyElse(t *testing.T) {
	refundAcrossARollback(tell(t), false, ledger.NeedsTime)
}

func TestAnUndatedRefundOfLevel3IsStillReplayed(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.ada.Pay(s.ben, 30)
	undated := s.skerry.Sign(s.ben.Account, order.Refund{Posting: 2, Amount: 10}, s.ben.Secret)
	receipt := s.decides(undated)
	s.accepted(receipt)
	s.skerry.Activate()
	s.replays(undated, receipt)
	s.passesTheDeepAudit()
}

func TestADatedRefundIsHeldToItsTimeThoughItsPaymentCameFromAbroad(t *testing.T) {
	s := tell(t)
	s.ada.Pay(s.cai, 30)
	s.Settle()
	line, _ := s.holm.View.Posting(s.cai.Account, 1)
	s.refused(s.cai.Order(order.Refund{Posting: 1, Amount: 30, Received: line.Time + 1}), ledger.NotRefundable)
	s.accepted(s.cai.Order(order.Refund{Posting: 1, Amount: 30, Received: line.Time}))
	s.Settle()
	s.has(s.ada, 100)
}

func TestARefundIsOneOrderWithOrWithoutItsPaymentsTime(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	paid := s.ada.Pay(s.ben, 30)
	forms := func() (undated, dated *order.Signed) {
		undated = s.skerry.Sign(s.ben.Account, order.Refund{Posting: 2, Amount: 10}, s.ben.Secret)
		unsigned := undated.Order
		unsigned.Body = order.Refund{Posting: 2, Amount: 10, Received: paid.Time}
		dated, err := unsigned.Sign(s.ben.Secret)
		if err != nil || dated.Fingerprint() != undated.Fingerprint() {
			t.Fatalf("the two forms are not one order (%v)", err)
		}
		return undated, dated
	}
	retry := func(signed *order.Signed) {
		t.Helper()
		if receipt, replayed, err := s.skerry.Apply(s.Now, signed); !replayed || receipt.Refusal != ledger.Accepted {
			t.Errorf("a retry got %+v, %v", receipt, err)
		}
	}
	undated, dated := forms()
	s.accepted(s.decides(undated))
	s.skerry.Activate()
	retry(dated)

	closeVolume(s.skerry)
	undated, dated = forms()
	s.accepted(s.decides(dated))
	retry(undated)
	s.has(s.ada, 90)
}
