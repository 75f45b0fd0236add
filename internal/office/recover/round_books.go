package recover

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/transfer"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/store"
)

func (r Round) openBooks(by *keyring.Actor, download transfer.Downloader) (io.ReadCloser, error) {
	if r.Backup != "" {
		return r.backups.Open(r.Backup, true)
	}
	books, err := download(func(ctx context.Context) (io.ReadCloser, error) {
		return by.BackupIncrement(ctx, nil) // That goes without a volume which no node has.
	})
	if err != nil {
		return nil, failure.Newf("%s did not give its books: %s", by.Region.Name, failure.Cause(err)).Hinting("try again")
	}
	return books, nil
}

// withAuditedBooks lends the backup's books if they pass the deep audit. If it lacks a
// volume they cannot be audited, and then the trustees must approve each adjustment by name.
func (r Round) withAuditedBooks(by *keyring.Actor, use func(audit.Books) error) error {
	_, err := r.streams.Resume(func(download transfer.Downloader) error {
		backup, err := r.openBooks(by, download)
		if err != nil {
			return err
		}
		defer backup.Close()
		return r.lendAudited(backup, use)
	})
	return err
}

func (r Round) lendAudited(backup io.Reader, use func(audit.Books) error) error {
	scratch, err := os.MkdirTemp("", "islandline-cases")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	_, err = audit.ReadBackup(r.Papers.Founding, bufio.NewReaderSize(backup, 1<<20), scratch, func(books *store.View, lacks []uint64) error {
		if len(lacks) > 0 {
			return use(recovery.Unaudited{Books: books})
		}
		report, err := audit.Deep(r.Ctx, r.Papers.Founding, books)
		if err != nil {
			return err
		}
		if len(report.Findings) > 0 {
			return failure.Newf("the books in %s fail the deep audit, so nothing was drafted: %s", cmp.Or(r.Backup, r.In), report.Findings[0].Text).
				Hinting(`"islandline backup verify" lists all that is wrong; given the confirmations and no backup, "islandline corrections" drafts the corrections alone`)
		}
		return use(books)
	})
	return err
}
