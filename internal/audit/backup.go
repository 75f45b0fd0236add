package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

// Bookmarks say where audits are to [Resume]. With the zero value none is read or kept.
type Bookmarks struct {
	// Dir has one for each region.
	Dir string
	// FromStart forgets the region's first.
	FromStart bool
}

func (b Bookmarks) audit(ctx context.Context, founding *charter.Charter, view *store.View, signed []*certificate.Statement) (DeepReport, error) {
	if b.Dir == "" {
		return Deep(ctx, founding, view, signed...)
	}
	dir := filepath.Join(b.Dir, fmt.Sprint(view.Region()))
	if b.FromStart {
		return newBookmark(dir, founding).audit(ctx, founding, view, signed)
	}
	return Resume(ctx, founding, view, dir, signed...)
}

// Backup runs the deep audit on a backup, which it unpacks into an empty directory.
// It fails on one that a restore would not take.
func Backup(ctx context.Context, founding *charter.Charter, backup io.Reader, dir string, bookmarks Bookmarks, signed ...*certificate.Statement) (report DeepReport, err error) {
	unpacked, info, err := store.Unpack(store.Config{Dir: dir, Charter: founding}, backup)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, unpacked.Close()) }()
	if err := unpacked.CheckSeal(); err != nil {
		return report, err
	}
	if len(info.Lacks) > 0 { // A bookmark may lie beyond it.
		return report, fmt.Errorf("the backup lacks volume %d of its history", info.Lacks[0])
	}
	err = unpacked.View(func(view *store.View) (err error) {
		report, err = bookmarks.audit(ctx, founding, view, signed)
		return err
	})
	report.Snapshot = info
	return report, err
}
