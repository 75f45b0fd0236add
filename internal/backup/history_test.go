package backup_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// pay adds payments, and leaves the volume open.
func (r *region) pay(times int, amount charter.Amount) *region {
	model := r.payer.Region
	for range times {
		r.payer.Order(order.Pay{To: model.Treasury().Address(), Amount: amount})
	}
	must(0, r.Apply(store.Position{Index: r.Applied().Index + 1}, func(l *ledger.Ledger) {
		l.AddEntropy(ledgertest.Entropy(1))
		for _, event := range model.Books.Events[r.applied:] {
			if event.Order != nil {
				l.Apply(r.network.Now, event.Order)
			}
		}
	}))
	r.applied = len(model.Books.Events)
	return r
}

func TestABackupOfAnotherHistoryIsRefusedThoughNoClosedVolumeDiffers(t *testing.T) {
	for name, test := range map[string]struct{ shared, lost, since, closings int }{
		"within a page":             {0, 1, 2, 0},
		"in the last of some pages": {60, 1, 60, 0},
		"in a full page":            {0, 60, 70, 0},
		"shorter":                   {60, 1, 0, 0},
		"closed since":              {60, 1, 60, 1},
		"closed shorter":            {0, 120, 0, 2},
	} {
		lost, d := newRegion(t).passDays(1).pay(test.shared, 1), newDir(vfs.NewMem())
		other := newRegion(t).passDays(1).pay(test.shared, 1)
		if !bytes.Equal(lost.whole(), other.whole()) {
			t.Fatal("they have parted too soon")
		}
		must(d.Add(lost.pay(test.lost, 2).source, always))
		other.pay(test.since, 3).passDays(test.closings)
		for range 2 {
			if _, err := d.Add(other.source, always); !errors.Is(err, backup.ErrOtherHistory) {
				t.Errorf("%s: another history gave %v", name, err)
			}
		}
		if !bytes.Equal(must(restore(d)), lost.whole()) {
			t.Errorf("%s: the lost history is no longer the newest", name)
		}
	}
}

func TestBackupsGoOnWhileAVolumeGrowsAndCloses(t *testing.T) {
	replicas, d := []*region{newRegion(t), newRegion(t)}, newDir(vfs.NewMem())
	for night, payments := range []int{0, 0, 1, 1, 60, 0, 7, 25, 1, 90, 3, 0} {
		for _, r := range replicas {
			r.passDays(night%5/3*(night%2+1)).pay(payments, 1)
		}
		r := replicas[night%2]
		if _, err := d.Add(r.source, always); err != nil || !bytes.Equal(must(restore(d)), r.whole()) {
			t.Fatalf("night %d: %v", night, err)
		}
	}
}
