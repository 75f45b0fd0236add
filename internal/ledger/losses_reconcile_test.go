package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (s *story) restore(region *ledgertest.Region, backup *ledgertest.Books) {
	s.Now += 1000
	region.Restart(backup.Clone())
	region.PutUpFence()
	region.NumberFence(uint64(s.Now))
	region.Flush()
	region.Restart(region.Books)
}

func (s *story) reconciliation(region *ledgertest.Region, c order.Reconcile) *order.Signed {
	c.Fence = region.Fence().Number
	return region.Sign(charter.Treasury, c, s.Trustees[:2]...)
}

func (s *story) reopen(region *ledgertest.Region, c order.Reconcile) {
	s.Helper()
	s.takes(region, s.NewGeneration(region.ID), nil)
	receipt, _, err := region.Submit(s.reconciliation(region, c))
	if s.accepted(receipt); err != nil {
		s.Fatal(err)
	}
}

func TestARestoredRegionOnlyRepeatsOldAnswers(t *testing.T) {
	s := tell(t)
	s.holm.Member("rich", 5).Pay(s.ada, 5)
	signed := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 1}, s.ada.Secret)
	receipt, _, _ := s.skerry.Submit(signed)
	s.restore(s.skerry, s.skerry.Books)

	s.replays(signed, receipt)
	s.rejected(s.skerry, s.skerry.Sign(s.ada.Account, signed.Body, s.ada.Secret), ledger.ErrFenced)
	s.takes(s.skerry, s.holm.Slice(s.skerry, exports, 0, 1), ledger.ErrFenced)
	s.rejected(s.skerry, s.reconciliation(s.skerry, order.Reconcile{}), ledger.ErrFenced)
	if s.skerry.MakeStatement(s.Now) {
		t.Error("it made a statement")
	}
}

func TestAnOldReconciliationCannotLiftANewFence(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	s.restore(s.skerry, backup)
	amendment := s.NewGeneration(1)
	old := s.reconciliation(s.skerry, order.Reconcile{})
	s.restore(s.skerry, backup)
	s.takes(s.skerry, amendment, nil)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	s.rejected(s.skerry, old, ledger.ErrFenced)
}

func TestEachRestoreNeedsARestartOfItsOwn(t *testing.T) {
	for _, ofTheFenced := range []bool{false, true} {
		s := tell(t)
		backup := s.skerry.Books.Clone()
		s.restore(s.skerry, backup)
		used := s.NewGeneration(1)
		if s.takes(s.skerry, used, nil); ofTheFenced {
			backup = s.skerry.Books.Clone()
		}
		s.restore(s.skerry, backup)
		s.takes(s.skerry, used, nil)
		s.rejected(s.skerry, s.reconciliation(s.skerry, order.Reconcile{}), ledger.ErrFenced)
		s.reopen(s.skerry, order.Reconcile{})
	}
}

func TestAnOrderThatARestoreForgotIsNeverCarriedOutAgain(t *testing.T) {
	s := tell(t)
	pay := func() *order.Signed {
		return s.skerry.Sign(s.ada.Account, order.Pay{To: s.cai.Address(), Amount: 10}, s.ada.Secret)
	}
	kept, forgotten := pay(), pay()
	receipt, _, _ := s.skerry.Submit(kept)
	backup := s.skerry.Books.Clone()
	s.skerry.Submit(forgotten)
	s.Settle()
	s.restore(s.skerry, backup)
	s.reopen(s.skerry, order.Reconcile{Corrections: []order.Correction{{Account: s.ada.Account, Amount: -10}}})
	s.skerry.MarkReconciled()
	s.skerry.Restart(s.skerry.Books)

	s.rejected(s.skerry, forgotten, ledger.ErrBeforeRestore)
	s.replays(kept, receipt)
	again := kept.Order
	again.Generation = 1
	signedAfresh, _ := again.Sign(s.ada.Secret)
	s.replays(signedAfresh, receipt)
	s.accepted(s.ada.Pay(s.cai, 1))
	s.Settle()
	s.has(s.ada, 79)
	s.has(s.cai, 21)
}

func TestARestartOfBooksThatForgotNothingVoidsNoOrder(t *testing.T) {
	s := tell(t)
	signed := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 10}, s.ada.Secret)
	s.takes(s.skerry, s.NewGeneration(2), nil)
	s.takes(s.skerry, s.Cure(1), nil)
	s.skerry.Submit(signed)
	s.has(s.ben, 110)
}

func TestAStolenKeyCanBeStoppedAgainBeforeTheFenceIsLifted(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.LoadPurse{Region: 2, Amount: 10})
	s.Settle()
	s.restore(s.skerry, s.skerry.Books)
	recovery := order.Recover{Account: s.ada.Account, Key: s.Secret("new phone").Key()}
	s.rejected(s.skerry, s.skerry.Sign(charter.Treasury, recovery, s.Regions[1].Registrars...), ledger.ErrFenced)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	s.rejected(s.skerry, s.skerry.Sign(s.ada.Account, order.AddKey{Key: charter.Key{1}}, s.ada.Secret), ledger.ErrFenced)
	s.accepted(s.skerry.AsRegistrars(order.Note{Errand: order.Search, Text: "ada"}))
	s.accepted(s.skerry.AsRegistrars(recovery))

	s.skerry.Submit(s.reconciliation(s.skerry, order.Reconcile{}))
	s.mayNotSpend(s.ada)
	s.accepted(with(s.ada, s.Secret("new phone")).Pay(s.ben, 1))
	s.Settle()
	s.mayNotSpend(s.ada.In(s.holm))
}

func TestStrandedExportsSettleByWhatTheirDestinationDid(t *testing.T) {
	s := tell(t)
	s.adaExports(1, 2)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, 1), nil)
	backup := s.skerry.Books.Clone()
	s.adaExports(40) // The backup will forget this one.
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 2, 3), nil)
	slowBoat := s.skerry.Slice(s.holm, exports, 0, 3)

	s.restore(s.skerry, backup)
	s.reopen(s.skerry, order.Reconcile{Corrections: []order.Correction{{Account: s.ada.Account, Amount: -40}}})
	s.skerry.MarkReconciled()
	index := s.accepted(s.ada.Pay(s.cai, 8))
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), ledger.ErrEarly)
	s.Settle()
	s.takes(s.holm, slowBoat, nil)

	s.exportIs(0, ledger.Delivered, certificate.Imported)
	s.exportIs(1, ledger.Refunded, certificate.Stranded)
	s.exportIs(index, ledger.Delivered, certificate.Imported)
	s.has(s.ada, 51)
	s.has(s.cai, 49)
}

func TestANewGenerationReopensAForkedStream(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	s.adaExports(10)
	s.skerry.Sail(s.holm)
	s.skerry.Restart(backup)
	s.ben.Pay(s.cai, 10) // The same index and amount, and another export.
	s.Settle()

	s.takes(s.holm, s.NewGeneration(1), nil)
	s.Settle()
	s.exportIs(0, ledger.Refunded, certificate.Stranded)
	s.skerry.MarkReconciled()
	s.accepted(s.ben.Pay(s.cai, 5))
	s.Settle()
	s.has(s.cai, 15)
	if len(s.holm.View.Halts())+len(s.skerry.View.Halts()) > 0 {
		t.Error("a stream is still halted")
	}
}

func TestARevocationLostWithAGenerationIsSaidAgain(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.LoadPurse{Region: 2, Amount: 10})
	s.Settle()
	backup := s.holm.Books.Clone()
	s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: charter.Key{1}})
	s.Settle()
	s.restore(s.holm, backup)
	s.reopen(s.holm, order.Reconcile{})
	s.Settle()
	s.mayNotSpend(s.ada.In(s.holm))
}

func TestCorrectionsAreAllOrNone(t *testing.T) {
	s := tell(t)
	correct := func(last order.Correction) ledger.Receipt {
		return s.skerry.AsTrustees(order.Reconcile{Corrections: []order.Correction{{Account: s.ada.Account, Amount: -60}, last}})
	}
	s.refused(correct(order.Correction{Account: s.ada.Account, Amount: -60}), ledger.InsufficientFunds)
	s.refused(correct(order.Correction{Account: 99, Amount: 1}), ledger.NoSuchAccount)
	s.refused(correct(order.Correction{Account: s.ben.Account, Amount: charter.MaxAmount}), ledger.Overflow)
	s.has(s.ada, 100)
	s.accepted(correct(order.Correction{Account: s.ben.Account, Amount: 60}))
	s.historyEnds(s.ben, ledger.Corrected)
}

func TestABacklogOfStrandedExportsIsAskedAboutInSteps(t *testing.T) {
	s := tell(t)
	rich := s.skerry.Member("rich", 700)
	for range 700 {
		rich.Pay(s.cai, 1)
	}
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 100, 400), nil)
	s.takes(s.skerry, s.NewGeneration(2), nil)
	s.skerry.Restart(s.skerry.Books)
	if !s.skerry.Releasable() {
		t.Fatal("the amendment's one entry asked about them all")
	}
	s.Settle()
	s.has(rich, 400)
	s.has(s.cai, 300)
}

func TestBooksThatARestoreLeftBehindAreFencedByItsAmendment(t *testing.T) {
	for _, restoredBefore := range []bool{false, true} {
		s := tell(t)
		if restoredBefore {
			s.restore(s.skerry, s.skerry.Books)
			s.reopen(s.skerry, order.Reconcile{})
		}
		leftBehind := s.skerry.Books.Clone()
		s.restore(s.skerry, leftBehind)
		amendment := s.NewGeneration(1)

		s.skerry.Restart(leftBehind)
		s.takes(s.skerry, amendment, nil)
		pay := order.Pay{To: s.ben.Address(), Amount: 1}
		s.rejected(s.skerry, s.skerry.Sign(s.ada.Account, pay, s.ada.Secret), ledger.ErrFenced)
		s.rejected(s.skerry, s.reconciliation(s.skerry, order.Reconcile{}), ledger.ErrFenced)

		// The trustees may yet choose these books.
		s.skerry.NumberFence(1)
		s.reopen(s.skerry, order.Reconcile{})
	}
}

func TestARestartRepeatedForALiftedFenceDoesNotPutItBack(t *testing.T) {
	s := tell(t)
	s.restore(s.skerry, s.skerry.Books)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	lift := s.reconciliation(s.skerry, order.Reconcile{})
	repeated := s.NewGeneration(1)
	if _, _, err := s.skerry.Submit(lift); err != nil {
		t.Fatal(err)
	}
	s.takes(s.skerry, repeated, nil)
	if s.skerry.Fence().Up {
		t.Error("it is fenced again")
	}
}

// A fenced region still signs and sends its streams, and the new generation is the restored region's.
func TestBooksLeftBehindWriteNothingInTheRestoredRegionsGeneration(t *testing.T) {
	n := ledgertest.New(2)
	skerry, holm := n.Ledgers[0], n.Ledgers[1]
	ada := skerry.Member("ada", 100)
	cai := holm.Member("cai", 100)
	skerry.Treasury().Order(order.Standing{Region: holm.ID, Cap: 1000, Low: 10, High: 50})
	n.Settle()

	old := n.Open(skerry.ID, skerry.Books.Clone())
	skerry.Restart(skerry.Books.Clone())
	skerry.PutUpFence()
	skerry.NumberFence(7)
	amendment := n.NewGeneration(skerry.ID)
	for i, region := range []*ledgertest.Region{skerry, holm, old} {
		region.AddEntropy(ledger.Entropy{9, byte(i)}) // A node brings some with every amendment.
		region.Unload([][]byte{amendment})
	}
	if lifted := skerry.AsTrustees(order.Reconcile{Fence: skerry.Fence().Number}); lifted.Refusal != ledger.Accepted {
		t.Fatal(lifted.Refusal)
	}
	n.Settle()

	if written := old.Size(old.Stream(holm.ID, certificate.Controls)) - certificate.Floor(1); written > 0 {
		t.Errorf("the lost machines wrote %d control records in the new generation", written)
	}
	old.Sail(holm)
	n.Settle()
	for _, region := range n.Ledgers {
		for _, halt := range region.View.Halts() {
			t.Errorf("region %d has halted the stream %s: %s", region.ID, halt.Stream, halt.Why)
		}
	}
	skerry.MarkReconciled()
	if there, back := ada.Pay(cai, 1), cai.Pay(ada, 1); there.Refusal != ledger.Accepted || back.Refusal != ledger.Accepted {
		t.Errorf("payments between the restored region and its peer get %s and %s", there.Refusal.Code(), back.Refusal.Code())
	}
}

func TestSumsThatAreDraftedTwiceAreBookedOnce(t *testing.T) {
	s := tell(t)
	owed := order.Reconcile{Corrections: []order.Correction{{Account: s.ada.Account, Amount: 23}}, Loss: -23, Reason: "wool"}
	reworded := owed
	reworded.Reason = "the wool sale"
	onABoat := s.reconciliation(s.skerry, reworded)
	s.accepted(s.skerry.AsTrustees(owed))

	late, _, _ := s.skerry.Submit(onABoat)
	s.refused(late, ledger.Superseded)
	s.refused(s.skerry.AsTrustees(owed), ledger.AlreadyCorrected)
	s.has(s.ada, 123)
}

func TestSumsAreBookedOnceHoweverTheirRowsAreArranged(t *testing.T) {
	s := tell(t)
	ada, ben := s.ada.Account, s.ben.Account
	book := func(rows ...order.Correction) ledger.Receipt {
		return s.skerry.AsTrustees(order.Reconcile{Corrections: rows, Reason: "wool"})
	}
	row := func(account charter.AccountID, amount charter.Amount) order.Correction {
		return order.Correction{Account: account, Amount: amount}
	}
	s.accepted(book(row(ada, -23), row(ben, 23)))
	s.refused(book(row(ben, 23), row(ada, -23)), ledger.AlreadyCorrected)
	s.refused(book(row(ben, 20), row(ada, -23), row(ben, 3)), ledger.AlreadyCorrected)
	s.has(s.ada, 77)
	s.accepted(book(row(ada, 23), row(ben, -23)))
}
