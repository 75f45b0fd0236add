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
	unpacked, info, err := store.Unpack(store.Config{Dir: dir, Charter: founding}, backup)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, unpacked.Close()) }()
	if err := unpacked.CheckSeal(); err != nil {
		return report, err
	}
	if len(info.Lacks) > 0 {
		report.Snapshot = info
		return report, fmt.Errorf("the backup lacks volume %d of its history", info.Lacks[0])
	}
	err = unpacked.View(func(view *store.View) (err error) {
		report, err = Deep(ctx, founding, view, signed...)
		return err
	})
	report.Snapshot = info
	return report, err
}
