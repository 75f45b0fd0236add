package report

import (
	"context"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

// Make writes the reports of a backup into dir, with the [PostingsFile] if that is wanted. It unpacks the backup into scratch.
func Make(ctx context.Context, founding *charter.Charter, backup io.Reader, scratch string, request Request, dir string, postings bool) (report *Report, err error) {
	read := func(w io.Writer) (err error) {
		request.Postings = w
		report, err = readBackup(ctx, founding, backup, scratch, request)
		return err
	}
	if postings {
		err = save(dir, PostingsFile, read)
	} else {
		err = read(nil)
	}
	if err != nil {
		return nil, err
	}
	return report, report.Write(dir)
}

// readBackup is [Read] for a backup, which it unpacks into an empty directory.
func readBackup(ctx context.Context, founding *charter.Charter, backup io.Reader, dir string, request Request) (report *Report, err error) {
	_, err = audit.ReadBackup(founding, backup, dir, func(books *store.View, lacks []uint64) error {
		if len(lacks) > 0 {
			return fmt.Errorf("the books lack volume %d of their history, and a report needs them all", lacks[0])
		}
		place, err := consensus.PlaceOf(books.Applied().Consensus)
		if err == nil {
			report, err = Read(ctx, founding, books, charter.Time(place.Time), request)
		}
		return err
	})
	return report, err
}
