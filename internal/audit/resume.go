package audit

import (
	"context"
	"errors"
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// SealedBooks have their history in volumes. A *[store.View] is such.
type SealedBooks interface {
	Books
	Volumes() []volume.Label
	SealedVolumes() uint64
	// HistoryAfter yields the events that follow a closed volume, each with the number of its
	// own. It counts each account's lines on from those given.
	HistoryAfter(volume uint64, lines map[charter.AccountID]uint64) iter.Seq2[uint64, ledger.Event]
}

// Resume is Deep, but it begins at the bookmark in a directory, if that is at a seal of
// this very history. Unless it finds something, it then moves the bookmark to the newest seal.
// The caller must have checked that seal, and the volumes against their labels.
//
// Whatever it finds, it confirms from the beginning. So a bookmark may cost time, but blames nobody.
func Resume(ctx context.Context, founding *charter.Charter, books SealedBooks, dir string, signed ...*certificate.Statement) (DeepReport, error) {
	if mark, err := openBookmark(dir, founding, books); err == nil {
		report, err := mark.audit(ctx, founding, books, signed)
		if !errors.Is(err, errMisfit) && (err != nil || len(report.Findings) == 0) {
			return report, err
		}
	}
	return newBookmark(dir, founding).audit(ctx, founding, books, signed)
}

// errMisfit means that a bookmark is damaged, or was made of other books.
var errMisfit = errors.New("the bookmark does not fit these books")

func (b *bookmark) audit(ctx context.Context, founding *charter.Charter, books SealedBooks, signed []*certificate.Statement) (DeepReport, error) {
	defer b.close()
	d := newDeep(founding, books)
	d.report.After = b.volume
	d.ids.salt = b.salt
	d.readAccounts()
	d.readBriefings()
	if b.volume == 0 {
		d.readArchive(ctx)
	} else if err := d.restore(ctx, b.state); err != nil {
		return d.report, err
	}

	sealed := books.SealedVolumes()
	var state []byte
	reachSeal := func() {
		if state == nil {
			state = d.save()
			d.ids.keep = nil
		}
	}
	d.ids.keep = b.addID
	d.ids.earlier = b.eachID
	d.history = func(yield func(ledger.Event) bool) {
		for volume, event := range books.HistoryAfter(d.report.After, d.linesSoFar()) {
			if volume > sealed {
				reachSeal()
			}
			if !yield(event) {
				return
			}
		}
		reachSeal()
	}
	report, err := d.run(ctx, signed)
	if err == nil && len(report.Findings) == 0 && sealed > b.volume {
		if err := b.move(books.Volumes()[sealed-1], state); err != nil {
			report.Unsaved = err.Error()
		}
	}
	return report, err
}

func (d *deep) linesSoFar() map[charter.AccountID]uint64 {
	lines := map[charter.AccountID]uint64{}
	for slot := range d.accounts {
		lines[d.accounts[slot].row.ID] = d.accounts[slot].lines
	}
	for _, p := range d.unclaimed {
		lines[p.Account]++
	}
	return lines
}
