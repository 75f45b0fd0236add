package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestAnOrderWithNoRuleChangesNothingAndKeepsItsID(t *testing.T) {
	s := tell(t)
	pay := order.Pay{To: s.ben.Address(), Amount: 1}
	signed := s.skerry.Sign(s.ada.Account, pay, s.ada.Secret)
	signed.Body = &pay // No rule is for a pointer.
	s.rejected(s.skerry, signed, ledger.ErrNoRule)

	signed.Body = pay
	if _, replayed, err := s.skerry.Submit(signed); replayed || err != nil {
		t.Fatalf("once it has a rule, replayed is %t and the error %v", replayed, err)
	}
	s.has(s.ben, 101)
}

func TestASliceThatWouldLeaveOneGapTooManyIsTakenLater(t *testing.T) {
	ledger.LimitGaps(t, 2)
	s := tell(t)
	for range 8 {
		s.ada.Pay(s.cai, 1)
	}
	for _, index := range []uint64{2, 4} {
		s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
	}
	before := s.holm.Books.Digest()
	if _, err := s.holm.Take(s.skerry.Slice(s.holm, exports, 7, 8)); !errors.Is(err, ledger.ErrTooManyGaps) || s.holm.Books.Digest() != before {
		t.Fatalf("a third gap got %v, or changed the books", err)
	}
	for _, index := range []uint64{0, 5, 6, 7} {
		s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
	}
	s.Settle()
	s.has(s.cai, 8)
}

// Closing many gaps at once leaves rows behind, which must not come back as gaps.
func TestGapsThatWereClosedAtOnceStayClosedAfterARestart(t *testing.T) {
	const made = 100
	s := tell(t)
	for range made {
		s.ada.Pay(s.cai, 1)
	}
	for index := uint64(1); index < made-10; index += 2 {
		s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
	}
	s.skerry.Unload(s.holm.Notices())
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, made-10), nil)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, made-5, made), nil)
	s.skerry.Unload(s.holm.Notices())
	s.skerry.Restart(s.skerry.Books)

	unsettled := s.skerry.View.Unsettled(s.skerry.Stream(s.holm.ID, exports))
	if want := []certificate.Interval{{First: made - 10, End: made - 5}}; !slices.Equal(unsettled, want) {
		t.Fatalf("couriers would carry %v, want %v", unsettled, want)
	}
	s.Settle()
	s.has(s.cai, made)
}

func TestPendingTotalsAreRightForListsOfEveryLengthAcrossRestarts(t *testing.T) {
	const made = 70
	s := tell(t)
	wantPending := func(want uint64) {
		t.Helper()
		if count, value := s.skerry.View.PendingTotal(s.ada.Account); count != want || uint64(value) != want {
			t.Fatalf("%d exports worth %d are pending, want %d", count, value, want)
		}
		if want%3 == 0 {
			s.skerry.Restart(s.skerry.Books)
		}
	}
	for count := range uint64(made) {
		s.ada.Pay(s.cai, 1)
		wantPending(count + 1)
	}
	for index := range uint64(made) {
		s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
		s.takes(s.skerry, s.holm.Slice(s.skerry, control, index, index+1), nil)
		wantPending(made - index - 1)
	}
}

func TestCancelRequestsAreLightOnlyWhileTheyCanReopenNothing(t *testing.T) {
	const made = 100
	s := tell(t)
	for index := range uint64(made) {
		s.ada.Pay(s.cai, 1)
		s.accepted(s.cancel(s.ada, index))
	}
	cancels, _ := certificate.Verify(s.Charter, s.skerry.Slice(s.holm, control, 0, made))
	if work := s.holm.View.WorkOf(cancels, cancels.Records()); work != made/2 {
		t.Errorf("%d requests for exports that have not come are %d of work", made, work)
	}
	s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 1})
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, made), nil)
	if work, bare := s.holm.View.WorkOf(cancels, cancels.Records()), ledger.Work(cancels, cancels.Records()); work <= bare {
		t.Errorf("with their slice to reopen they are %d of work, and %d without the books", work, bare)
	}
}
