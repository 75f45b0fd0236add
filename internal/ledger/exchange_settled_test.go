package ledger_test

import (
	"bytes"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// exportMany has Ada pay Holm 1 at a time. Every third payee does not exist.
func (s *story) exportMany(count int) (indexes []uint64) {
	s.skerry.AsTrustees(order.Issue{Number: s.skerry.View.Totals().NextIssue, Amount: charter.Amount(count)})
	s.skerry.Treasury().Pay(s.ada, charter.Amount(count))
	for i := range count {
		to := charter.Address{Region: s.holm.ID, Account: []charter.AccountID{1, 1, 99}[i%3]}
		indexes = append(indexes, s.accepted(s.ada.Order(order.Pay{To: to, Amount: 1})))
	}
	return indexes
}

func TestSettledRecordsLeaveTheTablesAndCanStillBeReadAndProved(t *testing.T) {
	s := tell(t)
	made := s.exportMany(700)
	before := s.skerry.Slice(s.holm, exports, 5, 650)
	s.Settle()
	if after := s.skerry.Slice(s.holm, exports, 5, 650); !bytes.Equal(before, after) {
		t.Error("a slice of settled exports has changed")
	}
	for range 2 {
		s.skerry.Unload([][]byte{s.NewGeneration(s.skerry.ID)})
		s.Settle()
	}
	s.skerry.MarkReconciled()
	made = append(made, s.exportMany(70)...)
	s.Settle()
	s.skerry.Restart(s.skerry.Books)

	if rows := ledger.RecordRows(s.skerry.View); rows >= 2<<certificate.KeptLevel {
		t.Errorf("%d records are still in the tables", rows)
	}
	for _, index := range made {
		e, found := s.skerry.View.Export(s.holm.ID, index)
		_, proved := s.skerry.View.RefusalProof(s.holm.ID, index)
		if !found || e.Index != index || e.State.Open() || proved != (e.Record.Payee == 99) {
			t.Fatalf("export %d is %+v; found %t, refusal proved %t", index, e, found, proved)
		}
	}
	if _, found := s.skerry.View.Export(s.holm.ID, 701); found {
		t.Error("an export that was never made is found")
	}
	s.refused(s.cancel(s.ada, made[3]), ledger.AlreadySettled)
	for _, region := range s.Ledgers {
		if deep, _ := audit.Deep(t.Context(), s.Founding, region.Books); len(deep.Findings) > 0 {
			t.Errorf("the deep audit finds %v", deep.Findings)
		}
	}
}

func TestOnePendingExportKeepsItsBlockAndAllLaterOnesInTheTables(t *testing.T) {
	s := tell(t)
	s.exportMany(200)
	s.holm.Unload([][]byte{s.skerry.Slice(s.holm, exports, 0, 70), s.skerry.Slice(s.holm, exports, 71, 200)})
	s.holm.Sail(s.skerry)
	if rows := ledger.RecordRows(s.skerry.View); rows != 200-64 {
		t.Errorf("%d records are in the tables", rows)
	}
	s.accepted(s.cancel(s.ada, 70))
	s.Settle()
	s.exportIs(70, ledger.Refunded, certificate.Cancelled)
}

func TestALateStatementAboutShelvedRecordsHaltsNothing(t *testing.T) {
	s := tell(t)
	s.exportMany(100)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, 40), nil)
	late := s.holm.Notices()
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 40, 100), nil)
	s.skerry.Unload(s.holm.Load(s.skerry, control))
	s.skerry.Unload(late)
	if halts := s.skerry.View.Halts(); len(halts) > 0 || ledger.RecordRows(s.skerry.View) > 10 {
		t.Fatalf("the halts are %v, with %d records in the tables", halts, ledger.RecordRows(s.skerry.View))
	}
}

func TestASecondOutcomeForAShelvedExportHaltsItsStreamAndRefundsNothing(t *testing.T) {
	s := tell(t)
	s.exportMany(64)
	root, _ := s.skerry.View.Root(s.skerry.Stream(s.holm.ID, exports), 64)
	liar := certificatetest.NewSource(s.Network.Network, s.holm.ID, s.skerry.ID, control)
	for _, verdict := range []certificate.Verdict{certificate.Imported, certificate.UnknownPayee} {
		liar.Control(certificate.Outcome{Judged: certificate.Head{Size: 64, Root: root}, Runs: []certificate.Run{{Count: 64, Verdict: verdict}}})
	}
	s.skerry.Unload([][]byte{liar.Slice(0, 1)})
	if rows := ledger.RecordRows(s.skerry.View); rows > 0 {
		t.Fatalf("%d records are in the tables", rows)
	}
	s.takes(s.skerry, liar.Slice(1, 2), ledger.ErrFork)
	s.has(s.ada, 100)
}
