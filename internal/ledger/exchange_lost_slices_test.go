package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A lossyReader has none of the archive.
type lossyReader struct{ *ledgertest.Books }

type volumeLacking struct{}

func (volumeLacking) LacksVolume() bool { return true }

func (lossyReader) Archived(uint64) []byte { panic(volumeLacking{}) }

// withoutVolumes runs an entry at holm as a proposer would who has no closed volume.
func (s *story) withoutVolumes(entry func(lost ...uint64) error) error {
	err := entry()
	if wanted, is := errors.AsType[*ledger.Wanted](err); is {
		lossy := ledger.View{Reader: lossyReader{s.holm.Books}}
		exhibits, _ := ledger.ParseExhibits(lossy.ExhibitsOrLost(wanted).Bytes())
		s.holm.WithExhibits(exhibits, func() { err = entry(lossy.Lost(wanted)...) })
	}
	s.holm.Flush()
	return err
}

func (s *story) releaseWithoutVolumes() {
	for s.holm.Releasable() {
		if err := s.withoutVolumes(func(lost ...uint64) error { _, err := s.holm.Release(s.Now, lost...); return err }); err != nil {
			s.Fatal(err)
		}
	}
}

func (s *story) askWithoutVolumes() (err error) {
	for _, raw := range s.skerry.Load(s.holm, certificate.Controls) {
		err = errors.Join(err, s.withoutVolumes(func(...uint64) error { _, err := s.holm.ApplySlice(s.Now, raw); return err }))
	}
	return err
}

func (s *story) auditsFindNothing() {
	s.Helper()
	for _, region := range s.Ledgers {
		if deep, err := audit.Deep(s.Context(), s.Founding, region.Books); err != nil || len(deep.Findings) > 0 {
			s.Errorf("the deep audit of region %d finds %v (%v)", region.ID, deep.Findings, err)
		}
	}
}

// settlesSoundly brings the volumes back, and has everything delivered and audited.
func (s *story) settlesSoundly() {
	s.Helper()
	s.Settle()
	if pending, waiting := peerOf(s.skerry, s.holm).PendingCount, peerOf(s.holm, s.skerry).Waiting; pending+waiting != 0 {
		s.Errorf("%d exports are pending, and %d wait", pending, waiting)
	}
	s.auditsFindNothing()
	if report := audit.Statements(s.Charter, s.holm.Notices()); !report.Settled || len(report.Findings) > 0 {
		s.Errorf("the audit of statements says %+v", report)
	}
}

func TestExportsThatWaitInALostSliceAreRefusedOnce(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 5}))
	s.adaExports(20, 3, 30, 10, 15)
	s.Settle()
	s.accepted(s.cancel(s.ada, 2))
	s.Settle()
	closeVolume(s.holm)
	s.accepted(s.cancel(s.ada, 3))
	if err := s.askWithoutVolumes(); err != nil {
		t.Fatal(err)
	}
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 100}))
	s.releaseWithoutVolumes()
	s.settlesSoundly()
	s.exportIs(0, ledger.Refunded, certificate.Overflow)
	s.exportIs(3, ledger.Refunded, certificate.Cancelled)
	s.exportIs(4, ledger.Refunded, certificate.Overflow)
	s.has(s.ada, 97)
	s.has(s.cai, 3)
}

func TestAGrantThatWaitedInALostSliceEndsItsTopUp(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 5}))
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 70, Low: 10, High: 30}))
	s.Settle()
	s.has(s.ada, 70)
	closeVolume(s.holm)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 100}))
	s.releaseWithoutVolumes()
	s.settlesSoundly()
	s.has(s.ada, 100)
	if asked := s.holm.View.Allowances(s.ada.In(s.holm).Account)[0].Asked; asked != 0 {
		t.Errorf("%d is still asked for", asked)
	}
}

func TestAnExportThatWaitedBeforeLevel4InALostSliceCanBeCancelled(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 5}))
	s.adaExports(20)
	s.Settle()
	closeVolume(s.holm)
	s.accepted(s.cancel(s.ada, 0))
	if err := s.askWithoutVolumes(); !errors.As(err, new(*ledger.Wanted)) {
		t.Fatalf("at level 3 the cancel met %v", err)
	}
	s.holm.Activate()
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 100}))
	if s.releaseWithoutVolumes(); len(s.holm.View.PassedOver()) == 0 {
		t.Fatal("a run with no tally was not passed over")
	}
	if err := s.askWithoutVolumes(); err != nil {
		t.Fatal(err)
	}
	if s.releaseWithoutVolumes(); len(s.holm.View.PassedOver()) > 0 {
		t.Error("it is still passed over")
	}
	s.settlesSoundly()
	s.has(s.ada, 100)
}

// strand has holm credit the first and last of three exports and hold the second, and then restarts a region before skerry has heard.
func (s *story) strand(restarted *ledgertest.Region) {
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 10}))
	s.adaExports(3, 30, 4)
	s.skerry.Sail(s.holm)
	closeVolume(s.holm)
	amendment := [][]byte{s.NewGeneration(restarted.ID)}
	s.skerry.Unload(amendment)
	s.holm.Unload(amendment)
}

func TestStrandedExportsOfALostSliceSettleAsTheyWereDecided(t *testing.T) {
	s := tell(t)
	s.strand(s.holm)
	if err := s.askWithoutVolumes(); err != nil {
		t.Fatal(err)
	}
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Delivered, certificate.Imported)
	s.exportIs(1, ledger.Refunded, certificate.Stranded)
	s.exportIs(2, ledger.Delivered, certificate.Imported)
	s.settlesSoundly()
	s.has(s.ada, 93)
	s.has(s.cai, 7)
}

func TestACreditInALostSliceSettlesThoughItsSourceWasRestartedToo(t *testing.T) {
	s := tell(t)
	s.strand(s.skerry)
	if err := s.askWithoutVolumes(); err != nil {
		t.Fatal(err)
	}
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Delivered, certificate.Imported)
	s.exportIs(1, ledger.Refunded, certificate.Stranded)
	s.exportIs(2, ledger.Delivered, certificate.Imported)
	s.settlesSoundly()
	s.has(s.ada, 93)
	s.has(s.cai, 7)
}

func TestACreditInALostSliceIsNotToldUnderItsKeptRootBeforeTheSwitch(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.holm.Activate()
	s.strand(s.skerry)
	if err := s.askWithoutVolumes(); !errors.As(err, new(*ledger.Wanted)) {
		t.Errorf("the requests met %v", err)
	}
	s.settlesSoundly()
	s.has(s.ada, 93)
}

func TestACreditUnderAKeptRootWaitsUntilItsSourceHearsOfTheSwitch(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.skerry.Activate()
	s.holm.Activate()
	s.strand(s.skerry)
	switched := [][]byte{s.Switch()}
	s.holm.Unload(switched)
	if err := s.askWithoutVolumes(); err != nil {
		t.Fatal(err)
	}
	s.skerry.Unload(s.holm.Load(s.skerry, certificate.Controls))
	s.exportIs(0, ledger.Pending, 0)
	s.holm.Sail(s.skerry)
	s.exportIs(0, ledger.Delivered, certificate.Imported)
	s.settlesSoundly()
}

// Holm's nodes may still run 0.3, which could read no slice that held such a request.
func TestAForgedCreditDrawsNoSecondRequestBeforeTheSwitch(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.skerry.Activate()
	s.strand(s.skerry)
	credit := certificate.Outcome{Judged: certificate.Head{Size: 2}, Runs: []certificate.Run{{Count: 1, Verdict: certificate.Imported}}}
	stream := s.holm.Stream(s.skerry.ID, certificate.Controls)
	if _, err := s.skerry.Take(s.Forge(stream, 0, s.skerry.BeyondAGap(stream), credit.AppendLeaf(nil))); !errors.Is(err, ledger.ErrEarly) {
		t.Errorf("the forgery met %v", err)
	}
	for record := range s.skerry.View.Told(s.holm.ID, 1) {
		if request, is := record.(certificate.CancelRequest); is && request.NeedsSlice {
			t.Error("Skerry wrote a record of level 4")
		}
	}
	s.exportIs(0, ledger.Pending, 0)
}

// Holm credits exports of 3, 4 and 5, and loses their slice. Skerry goes back to when it had made only some.
func TestASourceThatLacksTheKeptRootSettlesNothingUntilTheSliceIsBack(t *testing.T) {
	for name, story := range map[string]struct {
		kept, madeAgain []charter.Amount
		state           ledger.ExportState
		verdict         certificate.Verdict
	}{
		"it forgot the slice's end":    {[]charter.Amount{3}, nil, ledger.Delivered, certificate.Imported},
		"it forked after the export":   {[]charter.Amount{3}, []charter.Amount{8, 9}, ledger.Delivered, certificate.Imported},
		"it forked before the export":  {nil, []charter.Amount{7, 8, 9}, ledger.Refunded, certificate.Stranded},
		"it forked, and made only one": {nil, []charter.Amount{7}, ledger.Refunded, certificate.Stranded},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.Settle()
			s.adaExports(story.kept...)
			before := s.skerry.Books.Clone()
			s.adaExports([]charter.Amount{3, 4, 5}[len(story.kept):]...)
			s.holm.Unload(s.skerry.Load(s.holm, certificate.Exports))
			closeVolume(s.holm)
			s.skerry.Restart(before)
			s.adaExports(story.madeAgain...)
			amendment := [][]byte{s.NewGeneration(s.skerry.ID)}
			s.skerry.Unload(amendment)
			s.holm.Unload(amendment)
			if err := s.askWithoutVolumes(); err != nil {
				t.Fatal(err)
			}
			s.holm.Sail(s.skerry)
			if peer := peerOf(s.skerry, s.holm); peer.Halted() {
				t.Error("the streams have halted")
			}
			s.exportIs(0, ledger.Pending, 0)
			s.auditsFindNothing()
			if err := s.askWithoutVolumes(); !errors.As(err, new(*ledger.Wanted)) {
				t.Errorf("the second request met %v", err)
			}

			s.Settle()
			s.exportIs(0, story.state, story.verdict)
			s.auditsFindNothing()
		})
	}
}

func TestTheKeptRootTellsALoneCreditFromAnotherHistorysExport(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		s := tell(t)
		s.Settle()
		before := s.skerry.Books.Clone()
		s.adaExports(3)
		s.holm.Unload(s.skerry.Load(s.holm, certificate.Exports))
		closeVolume(s.holm)
		state, verdict := ledger.Delivered, certificate.Imported
		if rolledBack {
			s.skerry.Restart(before)
			s.adaExports(8)
			state, verdict = ledger.Refunded, certificate.Stranded
		}
		amendment := [][]byte{s.NewGeneration(s.skerry.ID)}
		s.skerry.Unload(amendment)
		s.holm.Unload(amendment)
		if err := s.askWithoutVolumes(); err != nil {
			t.Fatal(err)
		}
		s.holm.Sail(s.skerry)
		s.exportIs(0, state, verdict)
	}
}

func TestACreditSettlesThoughBothRegionsLostItsSlice(t *testing.T) {
	if knownbug.StillFails(t, "a-credit-stays-pending-if-both-regions-lost-its-slice", `export 0 is pending`) {
		return
	}
	s := tell(t)
	s.Settle()
	s.adaExports(3)
	backup := s.skerry.Books.Clone()
	s.adaExports(4, 5)
	s.holm.Unload(s.skerry.Load(s.holm, certificate.Exports))
	closeVolume(s.holm)
	s.skerry.Restart(backup)
	amendment := [][]byte{s.NewGeneration(s.skerry.ID)}
	s.skerry.Unload(amendment)
	s.holm.Unload(amendment)
	for range 3 {
		_ = s.askWithoutVolumes() // It may still want the slice.
		s.holm.Sail(s.skerry)
	}
	s.exportIs(0, ledger.Delivered, certificate.Imported)
}
