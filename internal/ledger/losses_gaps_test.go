package ledger_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestARollbackThatShowsNoOutageIsNotCreditedAcrossAGap(t *testing.T) {
	if knownbug.StillFails(t, "a-rollback-with-no-outage-is-credited-across-a-gap", `Cai holds 198 of Ada's 100`) {
		return
	}
	s := tell(t)
	snapshot := s.skerry.Books.Clone()
	s.adaExports(100)
	s.skerry.Sail(s.holm)
	s.skerry.Restart(snapshot)
	s.adaExports(1, 1, 98)

	s.holm.Take(s.skerry.Slice(s.holm, exports, 2, 3))
	if held := s.cai.Balance(); held > 100 {
		t.Errorf("Cai holds %d of Ada's 100", held)
	}
}

func TestAnOrderThatExpiredInAFalseFutureStaysExpired(t *testing.T) {
	expireInAFalseFuture(t, order.EraAfter(0))
}

func TestAnOrderWithNoEraThatExpiredInAFalseFutureStaysExpired(t *testing.T) {
	expireInAFalseFuture(t, 0)
}

func TestAnOrderThatNamesAnEraYetToComeIsTakenToNameNone(t *testing.T) {
	expireInAFalseFuture(t, order.EraAfter(2))
}

func TestOnlyADeadlineThatHasComeRoundAgainNeedsAnEra(t *testing.T) {
	s := tell(t)
	payBy := func(notAfter charter.Time, era order.Era, id order.ID) *order.Signed {
		payment := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 1}).Order
		payment.ID = id
		payment.NotAfter = notAfter
		payment.Era = era
		signed, _ := payment.Sign(s.ada.Secret)
		return signed
	}
	want := func(signed *order.Signed, refusal ledger.Refusal) {
		t.Helper()
		if receipt, _, err := s.skerry.Submit(signed); err != nil || receipt.Refusal != refusal {
			t.Errorf("an order of era %d, good until %d, got %+v, %v", signed.Era, signed.NotAfter, receipt, err)
		}
	}
	takenBack := s.Now + 1_000_000
	paid := payBy(takenBack-1, 0, order.NewID())
	want(paid, ledger.Accepted)
	s.skerry.SetEra(order.EraAfter(1), takenBack)

	want(paid, ledger.Accepted)
	want(payBy(0, 0, order.NewID()), ledger.Accepted)
	want(payBy(takenBack, 0, order.NewID()), ledger.Accepted)
	want(payBy(1, 0, order.NewID()), ledger.Expired) // That is how a wallet calls an order off.
	id := order.NewID()
	s.rejected(s.skerry, payBy(takenBack-1, 0, id), ledger.ErrEraNeeded)
	want(payBy(takenBack-1, order.EraAfter(1), id), ledger.Accepted)
}

func expireInAFalseFuture(t *testing.T, named order.Era) {
	const hour = charter.Time(time.Hour / time.Millisecond)
	s := tell(t)
	right := s.Now
	s.Now += 400 * 24 * hour
	kept := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 30}).Order
	kept.NotAfter = s.Now + hour
	kept.Era = named
	signed, _ := kept.Sign(s.ada.Secret)
	s.Now += 2 * hour
	s.accepted(s.ada.Pay(s.ben, 30)) // She sees the deadline pass, and pays afresh.

	s.skerry.SetEra(order.EraAfter(1), s.Now)
	s.Now = right + 2*hour
	if receipt, _, err := s.skerry.Submit(signed); err == nil && receipt.Refusal == ledger.Accepted {
		t.Error("the order was paid after its deadline had passed")
	}
}

func TestOneRegistrarCannotRaiseTheBudgetOfTheirOwnAccount(t *testing.T) {
	s := tell(t)
	registrar := s.Regions[s.skerry.ID].Registrars[0]
	open := order.Open{Members: []order.Member{{Key: s.Secret("alias").Key(), Name: "alias"}}}
	own := charter.AccountID(s.accepted(s.skerry.Order(charter.Treasury, open, registrar)))

	raise := s.skerry.Sign(charter.Treasury, order.SetBudget{Account: own, Times: 100}, registrar)
	if receipt, _, err := s.skerry.Submit(raise); err == nil && receipt.Refusal == ledger.Accepted {
		t.Error("one registrar raised it a hundredfold")
	}
	s.accepted(s.skerry.AsRegistrars(raise.Body))
	s.accepted(s.skerry.Order(charter.Treasury, order.SetBudget{Account: own, Times: 1}, registrar))
}
