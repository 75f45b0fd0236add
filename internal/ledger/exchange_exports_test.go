package ledger_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (s *story) adaExports(amounts ...charter.Amount) {
	s.Helper()
	for _, amount := range amounts {
		s.accepted(s.ada.Pay(s.cai, amount))
	}
}

func TestAnExportIsPendingUntilItsDestinationSaysOtherwise(t *testing.T) {
	s := tell(t)
	s.adaExports(30)
	s.skerry.Sail(s.holm)
	s.has(s.ada, 70)
	s.has(s.cai, 30)
	if count, value := s.skerry.View.PendingTotal(s.ada.Account); count != 1 || value != 30 || peerOf(s.skerry, s.holm).OldestPending != s.Now {
		t.Fatalf("%d pending, worth %d", count, value)
	}
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Delivered, certificate.Imported)
	if peer := peerOf(s.skerry, s.holm); len(slices.Collect(s.skerry.View.Pending(s.ada.Account))) > 0 || peer.PendingValue != 0 || peer.OldestPending != 0 {
		t.Fatalf("something is still pending: %+v", peer)
	}
	s.refused(s.cancel(s.ada, 0), ledger.AlreadySettled)
}

func TestTheOldestPendingExportIsKnownWhateverSettlesFirst(t *testing.T) {
	s := tell(t)
	start := s.Now
	for range 4 {
		s.adaExports(1)
		s.Now++
	}
	for _, step := range []struct {
		settle  uint64
		pending []uint64
	}{{1, []uint64{0, 2, 3}}, {0, []uint64{2, 3}}, {3, []uint64{2}}} {
		s.takes(s.holm, s.skerry.Slice(s.holm, exports, step.settle, step.settle+1), nil)
		s.holm.Sail(s.skerry)
		var got []uint64
		for e := range s.skerry.View.PendingTo(s.holm.ID) {
			got = append(got, e.Index)
		}
		if oldest := peerOf(s.skerry, s.holm).OldestPending; !slices.Equal(got, step.pending) || oldest != start+charter.Time(got[0]) {
			t.Fatalf("pending is %v since %d, want %v", got, oldest-start, step.pending)
		}
	}
}

func TestSlicesImportOnceInAnyOrderAndAtAnyCut(t *testing.T) {
	s := tell(t)
	s.adaExports(1, 2, 4, 8, 16, 32)
	for _, step := range []struct {
		first, end uint64
		want       ledger.Counts
	}{
		{4, 6, ledger.Counts{Credited: 2}},
		{1, 2, ledger.Counts{Credited: 1}},
		{4, 5, ledger.Counts{Duplicates: 1}},
		{0, 5, ledger.Counts{Credited: 3, Duplicates: 2}},
		{0, 6, ledger.Counts{Duplicates: 6}},
	} {
		if got := s.takes(s.holm, s.skerry.Slice(s.holm, exports, step.first, step.end), nil); got != step.want {
			t.Fatalf("[%d, %d) gives %+v, want %+v", step.first, step.end, got, step.want)
		}
		s.holm.Restart(s.holm.Books)
	}
	s.has(s.cai, 63)
	if received := s.holm.View.Received(s.skerry.Stream(2, exports)); received.Len() != 1 {
		t.Errorf("the duplicate state is %d intervals", received.Len())
	}
	voe := s.Open(3, new(ledgertest.Books))
	s.takes(voe, s.Amend(s.NewRegion(3)), nil)
	dee := voe.Member("dee", 0) // She has Cai's number.
	s.takes(voe, s.skerry.Slice(s.holm, exports, 0, 6), ledger.ErrMisaddressed)
	s.has(dee, 0)
}

func TestCargoForAnotherRegionOrDamagedChangesNothing(t *testing.T) {
	s := tell(t)
	voe := s.Open(3, new(ledgertest.Books))
	s.takes(voe, s.Amend(s.NewRegion(3)), nil)
	voe.Member("dee", 0) // She has Cai's number.
	s.adaExports(30)
	raw := s.skerry.Slice(s.holm, exports, 0, 1)
	s.takes(voe, raw, ledger.ErrMisaddressed)
	s.takes(s.skerry, raw, ledger.ErrMisaddressed)
	before := s.holm.Books.Digest()
	for i := range raw {
		raw[i] ^= 4
		if _, err := s.holm.Take(raw); err == nil || s.holm.Books.Digest() != before {
			t.Fatalf("with byte %d damaged: error %v, or the books changed", i, err)
		}
		raw[i] ^= 4
	}
}

func TestACancelThatArrivesFirstWinsForEver(t *testing.T) {
	s := tell(t)
	s.adaExports(30)
	slowBoat := s.skerry.Slice(s.holm, exports, 0, 1)
	s.refused(s.cancel(s.ben, 0), ledger.UnknownExport)
	s.accepted(s.cancel(s.ada, 0))
	s.accepted(s.cancel(s.ada, 0))
	s.holm.Unload(s.skerry.Load(s.holm, control))
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Refunded, certificate.Cancelled)

	s.holm.Restart(s.holm.Books)
	s.takes(s.holm, slowBoat, nil)
	s.Settle()
	s.has(s.ada, 100)
	s.has(s.cai, 0)
}

func TestALateCancelChangesNothing(t *testing.T) {
	s := tell(t)
	s.adaExports(30)
	s.skerry.Sail(s.holm)
	s.accepted(s.cancel(s.ada, 0))
	s.Settle()
	s.exportIs(0, ledger.Delivered, certificate.Imported)
	s.has(s.ada, 70)
	s.has(s.cai, 30)
}

func TestNoClockAtTheSourceFreesAnExport(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.Pay{To: s.cai.Address(), Amount: 30, DeliverBy: s.Now + 1})
	s.cancel(s.ada, 0)
	s.Now += 1 << 40
	s.refused(s.ada.Pay(s.ben, 71), ledger.InsufficientFunds)
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Cancelling, 0)
	s.has(s.ada, 70)
}

func TestTheDestinationRefusesWhatItCannotCredit(t *testing.T) {
	s := tell(t)
	gone := s.holm.Member("gone", 0)
	s.holm.AsRegistrars(order.Close{Account: gone.Account})
	s.holm.AsTrustees(order.Issue{Number: 1, Amount: charter.MaxAmount - 10})
	s.ada.Order(order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 1})
	s.ada.Pay(gone, 2)
	s.ada.Order(order.Pay{To: s.cai.Address(), Amount: 3, DeliverBy: s.Now - 1})
	s.ada.Order(order.Pay{To: s.cai.Address(), Amount: 10, DeliverBy: s.Now})
	s.ada.Pay(s.cai, 1)
	s.Settle()
	s.has(s.ada, 90)
	for index, want := range []certificate.Verdict{
		certificate.UnknownPayee, certificate.ClosedPayee, certificate.TooLate, certificate.Imported, certificate.Overflow,
	} {
		proof, refused := s.skerry.View.RefusalProof(s.holm.ID, uint64(index))
		if refused != want.Refused() {
			t.Fatalf("export %d has a refusal: %t", index, refused)
		} else if !refused {
			continue
		}
		slice, err := certificate.Verify(s.Charter, proof)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := slice.Controls()[0].(certificate.Outcome).VerdictOn(uint64(index)); got != want {
			t.Errorf("export %d is refused as %s, want %s", index, got, want)
		}
	}
}

func TestARefundLandsInAFrozenClosedAccountOfAFullRegion(t *testing.T) {
	s := tell(t)
	rich := s.holm.Member("rich", 201)
	s.accepted(s.skerry.Member("heir", charter.MaxAmount-201).Pay(s.ada, charter.MaxAmount-201))
	s.ada.Order(order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 100})
	rich.Pay(s.ada, 1)
	rich.Pay(s.ada, 1) // Only the pending 100 stands in its way.
	s.holm.Sail(s.skerry)
	s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Frozen: true})
	s.skerry.AsRegistrars(order.Close{Account: s.ada.Account})
	s.Settle()
	s.has(s.ada, charter.MaxAmount-100)
	s.has(rich, 200)
}

func TestAnOutcomeThatOvertakesARefusalDoesNotSwallowIt(t *testing.T) {
	s := tell(t)
	s.adaExports(1, 2, 4)
	s.cancel(s.ada, 1)
	s.skerry.Sail(s.holm) // Record 0 refuses export 1, and record 1 imports the others.
	s.takes(s.skerry, s.holm.Slice(s.skerry, control, 1, 2), nil)
	s.exportIs(1, ledger.Cancelling, 0)
	s.takes(s.skerry, s.holm.Slice(s.skerry, control, 0, 2), nil)
	s.takes(s.skerry, s.holm.Slice(s.skerry, control, 0, 1), nil)
	s.has(s.ada, 95)
}

func TestCargoIsCarriedUntilItsDestinationCertifiesIt(t *testing.T) {
	s := tell(t)
	s.adaExports(1, 2, 4)
	unsettled := func(want ...certificate.Interval) {
		t.Helper()
		s.skerry.Restart(s.skerry.Books)
		if got := s.skerry.View.Unsettled(s.skerry.Stream(2, exports)); !slices.Equal(got, want) {
			t.Fatalf("unsettled is %v, want %v", got, want)
		}
	}
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 1, 2), nil)
	unsettled(certificate.Interval{End: 3})
	s.skerry.Unload(s.holm.Load(s.skerry, control))
	unsettled(certificate.Interval{End: 1}, certificate.Interval{First: 2, End: 3})
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, 3), nil)
	s.skerry.Unload(s.holm.Notices())
	unsettled()
}

func TestSettledRegionsHaveNothingMoreToSay(t *testing.T) {
	s := tell(t)
	s.adaExports(1, 2)
	s.cancel(s.ada, 1)
	s.Settle()
	s.ada.Pay(s.ben, 1)
	_, unsigned := s.skerry.View.Unsigned()
	if s.skerry.StatementDue() || s.holm.StatementDue() || unsigned ||
		len(s.skerry.Load(s.holm, control, exports))+len(s.holm.Load(s.skerry, control, exports)) > 0 {
		t.Error("there is still something to send")
	}
}

func TestHeavyControlRecordsAreWeighedIntoBites(t *testing.T) {
	s := tell(t)
	rich := s.skerry.Member("rich", 1500)
	for index := range uint64(1500) {
		if rich.Pay(s.cai, 1); index%300 == 299 {
			s.takes(s.holm, s.skerry.Slice(s.holm, exports, index-299, index+1), nil)
		}
	}
	outcomes, _ := certificate.Verify(s.Charter, s.holm.Slice(s.skerry, control, 0, 5))
	want := []certificate.Interval{{End: 2}, {First: 2, End: 4}, {First: 4, End: 5}}
	if _, bites, _ := s.skerry.View.Weigh(outcomes); !slices.Equal(bites, want) {
		t.Errorf("the bites are %v, want %v", bites, want)
	}
}

func TestABiteOfPlainCancelsIsAsLongAsAnEntryMayTake(t *testing.T) {
	s := tell(t)
	rich := s.skerry.Member("rich", 1100)
	for index := range uint64(1100) {
		rich.Pay(s.cai, 1)
		s.accepted(s.cancel(rich, index))
	}
	cancels, _ := certificate.Verify(s.Charter, s.skerry.Slice(s.holm, control, 0, 1100))
	want := []certificate.Interval{{End: 512}, {First: 512, End: 1024}, {First: 1024, End: 1100}}
	if _, bites, _ := s.holm.View.Weigh(cancels); !slices.Equal(bites, want) {
		t.Fatalf("the bites are %v, want %v", bites, want)
	}
	for _, bite := range want {
		s.takes(s.holm, s.skerry.Slice(s.holm, control, bite.First, bite.End), nil)
	}
}

func TestALongSliceIsAnsweredByOutcomesThatSettleOneAtATime(t *testing.T) {
	s := tell(t)
	rich := s.skerry.Member("rich", 1100)
	for range 1100 {
		rich.Pay(s.cai, 1)
	}
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, 1100), nil)
	for _, step := range []struct{ outcome, pending uint64 }{{1, 588}, {2, 512}, {0, 0}} {
		s.takes(s.skerry, s.holm.Slice(s.skerry, control, step.outcome, step.outcome+1), nil)
		if listed, _ := s.skerry.View.PendingTotal(rich.Account); listed != step.pending {
			t.Fatalf("outcome %d leaves %d pending, want %d", step.outcome, listed, step.pending)
		}
	}
}

func TestEachCancelNamesTheRootOfItsOwnStream(t *testing.T) {
	n := ledgertest.New(3)
	payer := n.Ledgers[0].Member("payer", 1000)
	for _, to := range n.Ledgers[1:] {
		payee := to.Member("payee", 0)
		for range 200 {
			payer.Pay(payee, charter.Amount(to.ID)) // The two streams must differ.
		}
	}
	for index := range uint64(200) {
		for _, to := range n.Ledgers[1:] {
			payer.Order(order.Cancel{Destination: to.ID, Index: index})
		}
	}
	if n.Settle(); payer.Balance() != 1000 {
		t.Errorf("%d came back", payer.Balance())
	}
	for _, to := range n.Ledgers[1:] {
		if peer := peerOf(to, n.Ledgers[0]); peer.Halted() {
			t.Errorf("region %d saw a fork", to.ID)
		}
	}
}

func TestExportsOverTheCapWaitAndCanStillBeCancelled(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 25}))
	s.adaExports(20, 30, 40, 5)
	s.Settle()
	s.has(s.cai, 25)
	s.exportIs(1, ledger.Pending, 0)
	if peer := peerOf(s.holm, s.skerry); peer.Waiting != 2 || !peer.NearCap() {
		t.Fatalf("the standing is %+v", peer)
	}
	s.cancel(s.ada, 2)
	s.Settle()
	s.exportIs(2, ledger.Refunded, certificate.Cancelled)

	s.holm.Restart(s.holm.Books)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 100}))
	s.holm.Unload(nil)
	s.has(s.cai, 55)
	s.Settle()
	s.has(s.ada, 45)
	if peer := peerOf(s.holm, s.skerry); peer.Waiting != 0 || peer.Inflow != 30 || s.holm.Releasable() {
		t.Fatalf("the standing is %+v", peer)
	}
}

func TestTheSourceKnowsWhatIsHeldOnceItHasEveryOutcome(t *testing.T) {
	s := tell(t)
	s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 25})
	s.adaExports(20, 30)
	s.skerry.Sail(s.holm)
	s.adaExports(1)
	s.skerry.Unload(s.holm.Notices())
	if held := s.skerry.View.Held(s.holm.ID); held.Len() > 0 {
		t.Fatalf("it takes %v for held, and one of those was credited", held)
	}
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Delivered, certificate.Imported)
	if held := s.skerry.View.Held(s.holm.ID); !held.Contains(1) || held.Contains(2) {
		t.Fatalf("it takes %v for held: 1 is, and 2 never left", held)
	}
}

func TestTheCapIsOnNetInflow(t *testing.T) {
	s := tell(t)
	s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 25})
	s.adaExports(25, 10)
	s.Settle()
	s.cai.Pay(s.ben, 10)
	s.Settle()
	s.exportIs(1, ledger.Delivered, certificate.Imported)
}

func TestAFrozenAccountCanAskToCancelOnlyOnce(t *testing.T) {
	s := tell(t)
	s.adaExports(10)
	s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Frozen: true}))
	s.accepted(s.cancel(s.ada, 0))
	s.refused(s.cancel(s.ada, 0), ledger.AccountFrozen)
}

func TestCancelRequestsInAnyOrderRefuseEachExportOnce(t *testing.T) {
	s := tell(t)
	source := certificatetest.NewSource(s.Network.Network, s.skerry.ID, s.holm.ID, control)
	for _, slice := range []struct {
		indexes []uint64
		refused int
	}{{[]uint64{3, 3, 7, 5, 5, 7, 3}, 3}, {[]uint64{1, 2, 3, 4, 5, 6, 7, 8, 8, 2}, 5}} {
		first := source.Size()
		for _, index := range slice.indexes {
			source.Control(certificate.CancelRequest{Index: index, Amount: 1})
		}
		if counts := s.takes(s.holm, source.Slice(first, source.Size()), nil); counts.Refused != slice.refused {
			t.Errorf("the requests %v refused %d exports", slice.indexes, counts.Refused)
		}
	}
}
