package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func (s *story) halted(view ledger.View, stream certificate.Stream) ledger.Halt {
	s.Helper()
	halts := view.Halts()
	if len(halts) != 1 || halts[0].Stream != stream {
		s.Fatalf("%d halts, want one of %s", len(halts), stream)
	}
	return halts[0]
}

// Every way of cutting two histories must end in a halt by the time that the
// destination has all the indexes, with evidence that convinces a stranger.
func TestAForkIsFoundAtTheLatestWhenTheGapFills(t *testing.T) {
	const size, common = 5, 2
	s := tell(t)
	var histories [2]*certificatetest.Source
	for i := range histories {
		histories[i] = certificatetest.NewSource(s.Network.Network, 1, 2, exports)
		for index := range size - i { // The second is shorter, so its checkpoints are new.
			histories[i].Export(certificate.Export{Payee: 1, Amount: charter.Amount(1 + i*min(1, index/common))})
		}
	}
	var cuts [2][][]byte
	for i, history := range histories {
		for signed := uint64(common + 1); signed <= history.Size(); signed++ {
			for end := uint64(common + 1); end <= signed; end++ {
				for first := range end {
					cuts[i] = append(cuts[i], history.SliceUnder(history.Checkpoint(signed), first, end))
				}
			}
		}
	}
	empty, whole := s.holm.Books, histories[0].Slice(0, size)
	for _, held := range cuts[0] {
		for _, forked := range cuts[1] {
			s.holm.Restart(empty.Clone())
			s.holm.Unload([][]byte{held, forked, whole})
			evidence := s.halted(s.holm.View, histories[0].Stream).Evidence
			if _, _, err := (certificate.Fork{Held: evidence[0], Offered: evidence[1]}).Verify(s.Charter); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestReusedIndexesAreAForkAndNotDuplicates(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	s.adaExports(10, 20)
	s.skerry.Sail(s.holm)
	s.skerry.Restart(backup)
	s.adaExports(11)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, 1), ledger.ErrFork)

	s.holm.Restart(s.holm.Books)
	s.adaExports(1, 2)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 2, 3), ledger.ErrHalted)
	s.accepted(s.cai.Pay(s.holm.Treasury(), 30))
}

func TestACancelFromAnotherHistoryIsAFork(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	s.adaExports(10)
	slowBoat := s.skerry.Slice(s.holm, exports, 0, 1)
	s.skerry.Restart(backup)
	s.adaExports(11)
	s.cancel(s.ada, 0)
	s.holm.Unload(s.skerry.Load(s.holm, control))
	s.takes(s.holm, slowBoat, ledger.ErrFork)
}

func TestAnOutcomeAboutAnotherHistoryRefundsNothing(t *testing.T) {
	for _, sinceRestore := range [][]charter.Amount{{}, {50}} {
		s := tell(t)
		backup := s.skerry.Books.Clone()
		s.ada.Order(order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 10})
		s.skerry.Sail(s.holm)
		s.skerry.Restart(backup)
		s.adaExports(sinceRestore...)
		balance := s.ada.Balance()
		s.takes(s.skerry, s.holm.Slice(s.skerry, control, 0, 1), ledger.ErrFork)
		s.halted(s.skerry.View, s.holm.Stream(1, control))
		s.has(s.ada, balance)
		s.refused(s.ada.Pay(s.cai, 1), ledger.StreamHalted)
		s.accepted(s.ada.Pay(s.ben, 1))
	}
}

func TestASecondOutcomeForOneExportRefundsNothing(t *testing.T) {
	for _, firstVerdict := range []certificate.Verdict{certificate.Imported, certificate.TooLate} {
		s := tell(t)
		s.adaExports(10)
		judged := s.skerry.Checkpoint(s.skerry.Stream(2, exports), 1).Head
		liar := certificatetest.NewSource(s.Network.Network, 2, 1, control)
		for _, verdict := range []certificate.Verdict{firstVerdict, certificate.Cancelled} {
			liar.Control(certificate.Outcome{Judged: judged, Runs: []certificate.Run{{Count: 1, Verdict: verdict}}})
		}
		s.takes(s.skerry, liar.Slice(0, 1), nil)
		balance := s.ada.Balance()
		s.takes(s.skerry, liar.Slice(0, 2), ledger.ErrFork)
		s.has(s.ada, balance)
	}
}

func TestARegionLearnsFromAStatementThatItHasForgotten(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	s.adaExports(10)
	s.skerry.Sail(s.holm)
	s.skerry.Restart(backup)
	s.skerry.Unload(s.holm.Notices())
	s.halted(s.skerry.View, s.skerry.Stream(2, exports))
	s.refused(s.ada.Pay(s.cai, 1), ledger.StreamHalted)
}

func TestARecalledPurseStaysSpendableWhileItsWayHomeIsHalted(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 10})
	s.Settle()
	purse, backup := s.ada.In(s.holm), s.holm.Books.Clone()
	s.ada.Order(order.SendHome{Region: s.holm.ID})
	recall := s.skerry.Slice(s.holm, control, 0, 1)
	purse.Pay(s.ben, 1)
	s.holm.Sail(s.skerry)
	s.holm.Restart(backup)
	s.holm.Unload(s.skerry.Notices())
	s.halted(s.holm.View, s.holm.Stream(1, exports))
	s.takes(s.holm, recall, nil)
	s.has(purse, 10)
}
