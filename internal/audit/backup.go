package audit

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

// Backup runs the deep audit on a backup, which it unpacks into an empty directory.
// It fails on one that a restore would not take, and on one that lacks a volume, which it still describes.
func Backup(ctx context.Context, founding *charter.Charter, backup io.Reader, dir string, signed ...*certificate.Statement) (report DeepReport, err error) {
	info, err := ReadBackup(founding, backup, dir, func(books *store.View, lacks []uint64) (err error) {
		if len(lacks) > 0 {
			return fmt.Errorf("the backup lacks volume %d of its history", lacks[0])
		}
		report, err = Deep(ctx, founding, books, signed...)
		return err
	})
	report.Snapshot = info
	return report, err
}

// ReadBackup unpacks a backup into an empty directory, and lends its books, with the volumes that they lack.
// It fails on one that a restore would not take.
func ReadBackup(founding *charter.Charter, backup io.Reader, dir string, read func(books *store.View, lacks []uint64) error) (_ store.SnapshotInfo, err error) {
	unpacked, info, err := store.Unpack(store.Config{Dir: dir, Charter: founding}, backup)
	if err != nil {
		return store.SnapshotInfo{}, err
	}
	defer func() { err = errors.Join(err, unpacked.Close()) }()
	if err := unpacked.CheckSeal(); err != nil {
		return store.SnapshotInfo{}, err
	}
	return info, unpacked.View(func(view *store.View) error { return read(view, info.Lacks) })
}
