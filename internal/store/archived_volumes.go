package store

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// ArchiveSecret returns what the region's archives are encrypted with, or nil before its first order.
func (s *Store) ArchiveSecret() ([]byte, error) { return s.LastingSecret("archive") }

// VolumesToArchive returns those on this disk that may leave it, oldest first. They lie under a seal that is in order,
// are not among so many of the newest, ended before a time, and hold no import that has yet to be decided.
func (s *Store) VolumesToArchive(keep uint64, before charter.Time) ([]volume.Label, error) {
	labels := s.Volumes()
	old, err := s.heldVolumes(labels[:uint64(len(labels))-min(keep, uint64(len(labels)))])
	if err != nil || len(old) == 0 {
		return nil, err
	}
	err = s.View(func(v *View) error {
		isRecent := func(label volume.Label) (recent bool) { // If the next has left, this one is older still.
			unlessOutOfReach(func() { recent = v.books.timeFrom(label.End) >= before })
			return recent
		}
		if before != math.MaxInt64 {
			if first := slices.IndexFunc(old, isRecent); first >= 0 {
				old = old[:first]
			}
		}
		allowed, sealed, needed := v.books.head.level >= charter.GateArchive, v.SealedVolumes(), v.volumesWithWaitingImports()
		old = slices.DeleteFunc(old, func(label volume.Label) bool { return !allowed || label.Number > sealed || needed[label.Number] })
		return nil
	})
	if err != nil || len(old) == 0 {
		return nil, err
	}
	if err := s.CheckSeal(); err != nil {
		return nil, err
	}
	return old, nil
}

func (v *View) volumesWithWaitingImports() map[uint64]bool {
	numbers, labels := map[uint64]bool{}, v.Volumes()
	for slice := range v.WaitingSlices() {
		page := placeOfSlice(v.books.rows.get(numberKey(archiveSpace, slice), nil)).page()
		numbers[1+uint64(sort.Search(len(labels), func(i int) bool { return labels[i].End > page }))] = true
	}
	return numbers
}

// DropArchived is DropVolume, unless the ledger has meanwhile been replaced by one with another history.
// The store must have been flushed since the volume closed. Only the rename holds up Apply, since to free a file's blocks can take long.
func (s *Store) DropArchived(label volume.Label) (err error) {
	fs, aside := s.config.FS, s.path(volumesDir, "archived") // The shelf removes it after a crash.
	stopped := s.Read(func(*ledger.Ledger) {
		if _, ours := s.volumeOf(label.File()); !ours {
			err = fmt.Errorf("volume %d: %w", label.Number, errNotClosed)
		} else {
			err = fs.Rename(s.path(volumesDir, label.File().Name), aside)
		}
	})
	if stopped != nil {
		return stopped
	} else if err != nil {
		return err
	}
	return fs.Remove(aside)
}

// ArchivedVolumes returns the closed volumes that are in the archive, and not on this disk.
func (s *Store) ArchivedVolumes() ([]volume.Label, error) {
	absent, err := s.disk.shelf.Missing()
	return slices.DeleteFunc(absent, func(label volume.Label) bool { return !s.disk.shelf.IsArchived(label) }), err
}

// LackedVolumes returns the closed volumes that are in neither, and so should be fetched.
func (s *Store) LackedVolumes() ([]volume.Label, error) {
	absent, err := s.disk.shelf.Missing()
	return slices.DeleteFunc(absent, s.disk.shelf.IsArchived), err
}

// AdoptArchived is [volume.Archive.Adopt].
func (s *Store) AdoptArchived(label volume.Label) bool { return s.disk.shelf.Archive.Adopt(label) }
