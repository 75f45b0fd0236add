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

// Backup is [Read] for a backup, which it unpacks into an empty directory.
func Backup(ctx context.Context, founding *charter.Charter, backup io.Reader, dir string, request Request) (report *Report, err error) {
	_, err = audit.ReadBackup(founding, backup, dir, func(books *store.View, lacks []uint64) error {
		if len(lacks) > 0 {
			return fmt.Errorf("the backup lacks volume %d of its history, and a report needs them all", lacks[0])
		}
		place, err := consensus.PlaceOf(books.Applied().Consensus)
		if err == nil {
			report, err = Read(ctx, founding, books, charter.Time(place.Time), request)
		}
		return err
	})
	return report, err
}
