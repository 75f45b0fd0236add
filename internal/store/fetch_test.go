package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A coldDisk has no page in memory until so many pauses after it was asked for.
type coldDisk struct {
	pages
	latency int
	pauses  int
	due     map[uint64]int
	waits   int // the reads of pages that had not come
}

func (d *coldDisk) Ask(page uint64) volume.Presence {
	if d.pages.(askable).Ask(page) == volume.Elsewhere {
		return volume.Elsewhere
	}
	if d.due[page] == 0 {
		d.due[page] = d.pauses + d.latency
	}
	if d.pauses < d.due[page] {
		return volume.Coming
	}
	return volume.Here
}

func (d *coldDisk) Read(first uint64, buffer []byte) ([]byte, error) {
	if due := d.due[first]; due == 0 || d.pauses < due {
		d.waits++
		d.due[first] = -1
	}
	return d.pages.Read(first, buffer)
}

func readCold(t *testing.T, s *Store, latency int, read func(*View)) (disk *coldDisk) {
	view(t, s, func(v *View) {
		disk = &coldDisk{pages: v.books.pages, latency: latency, due: map[uint64]int{}}
		v.books.pages = disk
		must(v.Pausing(func() error { disk.pauses++; return nil }, func(v *View) error { read(v); return nil }))
	})
	return disk
}

// quietRegion has so many accounts that each one's postings lie pages apart, in several volumes.
func quietRegion(t *testing.T) *Store {
	s, trade := open(t, vfs.NewMem()), newTrade(1, 40)
	entries := trade.opening(1 << 30)
	for i := range 10_000 {
		if entries = append(entries, trade.entry(trade.payment(home, ""))); i%2000 == 0 {
			entries = append(entries, closeVolume)
		}
	}
	for run := range slices.Chunk(entries, 500) {
		must(s.Apply(Position{Index: s.Applied().Index + 1}, func(l *ledger.Ledger) {
			for _, entry := range run {
				entry(l)
			}
		}))
	}
	return s
}

func TestAViewPausesForColdHistory(t *testing.T) {
	const quiet charter.AccountID = 2
	s := quietRegion(t)

	t.Run("and gives the same pages", func(t *testing.T) {
		for _, before := range []uint64{0, 1, 2, stride, stride + 1, stride + 2, 2*stride + 1, 1 << 40} {
			for _, limit := range []int{0, 1, 16, stride, stride + 1, 1000} {
				var want, got []ledger.Posting
				view(t, s, func(v *View) { want = v.Before(quiet, before, limit) })
				for _, latency := range []int{1, 2 * mostPauses} {
					readCold(t, s, latency, func(v *View) { got = v.Before(quiet, before, limit) })
					if !slices.Equal(got, want) {
						t.Errorf("%d before %d are %v, want %v", limit, before, got, want)
					}
				}
			}
		}
	})
	t.Run("once for a posting of every stride", func(t *testing.T) {
		var lines int
		disk := readCold(t, s, 1, func(v *View) { lines = len(v.Before(quiet, 0, 1000)) })
		// It still waits for a cause that lies on the page before its posting.
		if len(disk.due) < 2*stride || disk.pauses > stride+1 || disk.waits > lines/10 {
			t.Errorf("%d lines on %d pages took %d pauses, and %d waits", lines, len(disk.due), disk.pauses, disk.waits)
		}
	})
	t.Run("and no further back than it must", func(t *testing.T) {
		if disk := readCold(t, s, 1, func(v *View) { v.After(quiet, v.Postings(quiet)-16, 16) }); disk.pauses == 0 || len(disk.due)-disk.waits > 16 {
			t.Errorf("a screenful took %d pauses, and %d pages", disk.pauses, len(disk.due))
		}
	})
	t.Run("or gives up without harm", func(t *testing.T) {
		tired := errors.New("tired")
		view(t, s, func(v *View) {
			v.books.pages = &coldDisk{pages: v.books.pages, latency: 1, due: map[uint64]int{}}
			err := v.Pausing(func() error { return tired }, func(v *View) error { v.After(quiet, v.Postings(quiet)-16, 16); return nil })
			if err != tired {
				t.Errorf("it returned %v", err)
			}
		})
		if s.Err() != nil || s.Damage() != nil {
			t.Errorf("the store has %v and %v", s.Err(), s.Damage())
		}
	})
	t.Run("and still names a missing volume", func(t *testing.T) {
		must(s.DropVolume(3))
		readCold(t, s, 1, func(v *View) {
			if absent := unlessOutOfReach(func() { v.Before(quiet, 0, 1000) }); absent == nil || absent.Volume != 3 {
				t.Errorf("it lacked %v", absent)
			}
		})
	})
}
