package cli

import (
	"bufio"
	"io"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/transfer"
)

func (s *session) auditBackup(path string, key backupKeyFlag, untilDamage bool) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	snapshot, err := key.opener(s).Replay(path, true, untilDamage)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	scratch, err := os.MkdirTemp("", "islandline-audit")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	finish := s.Working("Auditing")
	report, err := audit.Backup(s.Ctx, s.Papers.Founding, bufio.NewReaderSize(snapshot, 1<<20), scratch)
	finish()
	if err != nil && len(report.Snapshot.Lacks) == 0 {
		return err
	}
	info, err := describeSnapshot(report.Snapshot)
	if err != nil {
		return err
	}
	if err := key.opener(s).CheckRest(path, backup.Dir.CheckOlder); err != nil && len(report.Findings) == 0 {
		return failure.Newf("%s\nThat is undamaged, but the backup before it cannot be restored: %v", info.describe(path, s.RegionName(info.Region)), err).
			Hinting("the newest can still be restored; make another backup, which replaces the older, and verify again")
	}
	if err := key.opener(s).CheckRest(path, backup.Dir.CheckNotes); err != nil && len(report.Findings) == 0 {
		return failure.Newf("%s\nThat is undamaged, but a note beside it is not: %v", info.describe(path, s.RegionName(info.Region)), err).
			Hinting("it can still be restored; check the drive, delete that note, and give the next backup its key with --backup-key. A follower needs no key")
	}
	if len(info.Lacks) > 0 {
		return failure.Newf("%s", info.describe(path, s.RegionName(info.Region))).
			Hinting("what it holds is undamaged, but its balances cannot be recomputed without those volumes")
	}
	var p describe.Page
	p.Line("%s", info.describe(path, s.RegionName(info.Region)))
	s.describeDeep(&p, report)
	s.describeFindings(&p, report.Findings)
	result := struct {
		audit.DeepReport
		consensus.Place
	}{report, info.place}
	if err := s.report(result, "%s", p.String()); err != nil || len(report.Findings) == 0 {
		return err
	}
	return failure.Finding
}

// unvouched reports whether a history may be one that a node cut short or made up. A
// node need only mark its books as restored to have them held to no statement.
func unvouched(deep audit.DeepReport) bool { return deep.Statement == 0 }

// auditOperated audits a fresh backup of each region that this machine operates.
// Each is held to the statement that was fetched before it, so that one node cannot
// hand over old books, or others. If one fails, it returns the reports on those before it.
func (s *session) auditOperated(stated []audit.Region) (reports []audit.DeepReport, err error) {
	signed := statementsOf(stated)
	operated, err := s.keys.Officers(keyring.Operator)
	if err == nil && len(operated) == 0 {
		err = failure.Usagef("a deep audit needs an operator's key").Hinting("or ask an operator for a backup, and name it with --backup")
	}
	for _, region := range operated {
		report, err := s.auditRegion(region, signed)
		if err != nil {
			return reports, err
		}
		reports = append(reports, report)
	}
	return reports, err
}

func (s *session) auditRegion(operated *keyring.Actor, signed []*certificate.Statement) (report audit.DeepReport, err error) {
	scratch, err := os.MkdirTemp("", "islandline-audit")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(scratch)
	books, err := fetchBooks(s, operated, scratch)
	if err != nil {
		return report, err
	}
	defer books.Close()
	defer s.Working("Auditing " + operated.Region.Name)()
	return audit.Backup(s.Ctx, s.Papers.Founding, books, filepath.Join(scratch, "store"), signed...)
}

func statementsOf(stated []audit.Region) (signed []*certificate.Statement) {
	for _, region := range stated {
		if !region.Missing {
			signed = append(signed, region.Statement)
		}
	}
	return signed
}

// fetchBooks returns a fresh copy of a region's books, which it keeps in a scratch directory.
func fetchBooks(s *session, operated *keyring.Actor, scratch string) (*os.File, error) {
	file, err := os.Create(filepath.Join(scratch, "backup"))
	if err != nil {
		return nil, err
	}
	defer s.Working("Copying the books of " + operated.Region.Name)()
	length, err := fetchHistory(file, operated.Region.Name, s.streams, operated.Backup)
	if err == nil {
		err = file.Truncate(length) // An attempt that broke off may have been longer.
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// fetchHistory begins again if a node breaks off.
func fetchHistory(into io.WriterAt, region string, streams *transfer.Streams, open transfer.Opener) (length int64, err error) {
	unanswered, err := streams.Resume(func(download transfer.Downloader) error {
		stream, err := download(open)
		if err != nil {
			return err
		}
		defer stream.Close()
		length, err = io.Copy(io.NewOffsetWriter(into, 0), stream)
		return err
	})
	if err == nil || unanswered != nil {
		return length, unanswered
	}
	return 0, failure.Newf("fetching the history of %s: %v, so the books were not checked", region, err).
		Hinting(`if nodes broke off, see "islandline status", and run it again; it needs room for two copies of the ledger, and TMPDIR says where`)
}

func (s *session) describeDeep(p *describe.Page, deep audit.DeepReport) {
	verdict := "All of it holds."
	switch {
	case len(deep.Findings) > 0:
		verdict = "It does not hold."
	case unvouched(deep):
		verdict += " No signed statement vouches that it is the region's own history."
	}
	p.Line("%s: %s, %s and %s checked again; %s is in %s. %s", s.RegionName(deep.Region),
		describe.Count(deep.Postings, "posting"), describe.Count(deep.Orders, "signed order"), describe.Count(deep.Slices, "slice"),
		s.Money(deep.Balances), describe.Count(deep.Accounts, "account"), verdict)
	if deep.Unstated > 0 && !unvouched(deep) {
		p.Line("  NOT VOUCHED FOR: the %s after the newest statement. One node could have left others out among them.", describe.Count(deep.Unstated, "order"))
	}
	if deep.Unjudged > 0 {
		p.Line("  NOT JUDGED: refusals that the history can neither bear out nor deny: %d.", deep.Unjudged)
	}
	for _, unclaimed := range deep.Unclaimed {
		p.Line("  UNCLAIMED: its treasury took in %s for %s, which a restore forgot. Its owner is owed that, unless the treasurer has paid it.",
			s.Money(unclaimed.Amount), s.Charter.FormatAddress(charter.Address{Region: deep.Region, Account: unclaimed.Account}))
	}
	for _, purse := range deep.Keyless {
		p.Line("  UNCLAIMED: the purse of %s holds %s, and has no key. Its owner may not know of it, and can fetch it with \"islandline purse home\".",
			s.Charter.FormatAddress(purse.Home), s.Money(purse.Amount))
	}
}
