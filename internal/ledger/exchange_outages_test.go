package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// startsAfter has Skerry come up from some books that were last written so many minutes ago.
func (s *story) startsAfter(minutes int64, books *ledgertest.Books) {
	s.skerry.Restart(books)
	s.skerry.NoteOutage(minutes * 60_000)
	s.skerry.Flush()
}

func TestTwoHistoriesAreNotBothCreditedAcrossAGap(t *testing.T) {
	for _, offForTheCopy := range []bool{false, true} {
		for _, newerComesFirst := range []bool{false, true} {
			s := tell(t)
			snapshot := s.skerry.Books.Clone()
			if offForTheCopy {
				s.startsAfter(1, s.skerry.Books)
			}
			s.adaExports(100)
			held := s.skerry.Slice(s.holm, exports, 0, 1)
			s.startsAfter(5, snapshot)
			s.adaExports(1, 1, 98)
			offered := s.skerry.Slice(s.holm, exports, 2, 3)
			if newerComesFirst {
				held, offered = offered, held
			}

			s.takes(s.holm, held, nil)
			s.holm.Restart(s.holm.Books)
			s.takes(s.holm, offered, ledger.ErrFork)
			if held := s.cai.Balance(); held > 100 {
				t.Errorf("Cai holds %d of Ada's 100", held)
			}
			evidence := s.halted(s.holm.View, s.skerry.Stream(2, exports)).Evidence
			if _, _, err := (certificate.Fork{Held: evidence[0], Offered: evidence[1]}).Verify(s.Charter); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestTwoHistoriesOfAGenerationThatBeganAfterTheCopyAreToldApart(t *testing.T) {
	s := tell(t)
	snapshot := s.skerry.Books.Clone()
	restart := [][]byte{s.NewGeneration(s.holm.ID)}
	s.holm.Unload(restart)
	s.skerry.Unload(restart)
	s.adaExports(100)
	s.skerry.Sail(s.holm)
	s.startsAfter(5, snapshot)
	s.skerry.Unload(restart)
	s.adaExports(1, 1, 98)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, certificate.Floor(1)+2, certificate.Floor(1)+3), ledger.ErrFork)
}

// certificatesBetweenOutages returns one for each export of 1, with an outage before each.
func (s *story) certificatesBetweenOutages(count uint64) (certificates [][]byte) {
	for index := range count {
		s.startsAfter(1, s.skerry.Books)
		s.adaExports(1)
		certificates = append(certificates, s.skerry.Slice(s.holm, exports, index, index+1))
	}
	return certificates
}

func TestCertificatesSettleAloneAndInAnyOrderThroughPowerCuts(t *testing.T) {
	const step = certificate.MostOutages - 1
	s := tell(t)
	certificates := s.certificatesBetweenOutages(3 * step)
	for _, index := range []int{step, 2, 2 * step, step + 2, 3*step - 1} {
		s.takes(s.holm, certificates[index], nil)
	}
	s.has(s.cai, 5)
	s.Settle()
	s.has(s.cai, 3*step)
}

func TestCargoBeyondTooManyOutagesWaitsForItsGap(t *testing.T) {
	const last = certificate.MostOutages + 1
	s := tell(t)
	certificates := s.certificatesBetweenOutages(last + 1)
	s.takes(s.holm, certificates[1], nil)
	s.takes(s.holm, certificates[last], ledger.ErrAwaitsGap)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 2, 3), nil)
	s.takes(s.holm, certificates[last], nil)
	s.Settle()
	s.has(s.cai, last+1)
}

// Early cargo is kept by relays, and the exports behind it wait.
func TestAForgeryUnderRetiredKeysNeverAwaitsAGap(t *testing.T) {
	const last = certificate.MostOutages + 1
	f := rob(t)
	certificates := f.certificatesBetweenOutages(last + 1)
	f.takes(f.holm, certificates[last], nil)
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, f.mintAt(1), ledger.ErrRetiredKeysDisagree)
}

func TestTwoHistoriesAreNotBothCreditedWhenTheFirstCameUnderRetiredKeys(t *testing.T) {
	s := tell(t)
	snapshot := s.skerry.Books.Clone()
	s.adaExports(100)
	slowBoat := s.skerry.Slice(s.holm, exports, 0, 1)
	rotation := s.Rotate(1)
	s.takes(s.skerry, rotation, nil)
	s.holm.Unload(s.skerry.Notices())
	s.takes(s.holm, slowBoat, nil)

	s.startsAfter(5, snapshot)
	s.takes(s.skerry, rotation, nil)
	s.adaExports(1, 1, 98)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 2, 3), ledger.ErrAwaitsGap)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 1, 3), ledger.ErrFork)
	s.has(s.cai, 100)
}

func TestACertificateSettlesAloneBeyondOneUnderRetiredKeys(t *testing.T) {
	f := rob(t)
	slowBoat := f.certificatesBetweenOutages(2)[0]
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, slowBoat, nil)
	f.startsAfter(1, f.skerry.Books)
	f.adaExports(1)
	f.takes(f.holm, f.skerry.Slice(f.holm, exports, 2, 3), nil)
}

func TestCargoUnderRetiredKeysIsTakenUnderAFullListOfOutagesOnlyIfThatIsTrue(t *testing.T) {
	const made = certificate.MostOutages + 3
	f := rob(t)
	f.certificatesBetweenOutages(made)
	slowBoat := f.skerry.Slice(f.holm, exports, 0, 1)
	checkpoint := f.skerry.Checkpoint(f.skerry.Stream(2, exports), made).Checkpoint
	var shorter []certificate.Outage
	for index := range uint64(certificate.MostOutages) {
		shorter = append(shorter, certificate.Outage{Index: index + 1})
	}
	checkpoint.Outages = certificate.LastOutages(shorter)
	forged := f.skerry.Cut(certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: f.Quorum(1, checkpoint)}, certificate.Interval{End: 1})
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, forged[0], ledger.ErrRetiredKeysDisagree)
	f.takes(f.holm, slowBoat, nil)
	f.has(f.cai, 1)
}
