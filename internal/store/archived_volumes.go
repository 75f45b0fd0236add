package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// VolumesToArchive returns those on this disk that may leave it, oldest first. They lie under a seal
// that is in order, are not among so many of the newest, and hold no import that has yet to be decided.
// None may leave at level 1, whose nodes would take it for lost.
func (s *Store) VolumesToArchive(keep uint64) ([]volume.Label, error) {
	labels := s.Volumes()
	old, err := s.heldVolumes(labels[:uint64(len(labels))-min(keep, uint64(len(labels)))])
	if err != nil || len(old) == 0 {
		return nil, err
	}
	err = s.View(func(v *View) error {
		activated, sealed, needed := v.Activated(), v.SealedVolumes(), v.volumesWithWaitingImports()
		old = slices.DeleteFunc(old, func(label volume.Label) bool { return !activated || label.Number > sealed || needed[label.Number] })
		return nil
	})
	if err != nil || len(old) == 0 {
		return nil, err
	}
	if err := s.CheckSeal(); err != nil {
		return nil, err
	}
	// A crash could otherwise take the store back to when one of them was open.
	if err := s.Flush(); err != nil {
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
// Only the rename holds up Apply, since to free a file's blocks can take long.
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

// unlessOutOfReach runs a query, and returns the volume for want of which it stopped, if it did.
func unlessOutOfReach(query func()) (absent *volume.OutOfReach) {
	defer func() {
		cause := recover()
		failed, _ := cause.(failure)
		if found, ok := errors.AsType[volume.OutOfReach](failed.error); ok {
			absent = &found
		} else if cause != nil {
			panic(cause)
		}
	}()
	query()
	return nil
}

// Newest returns an account's last postings, oldest first. It stops short of any in an archive that is out of reach.
func (v *View) Newest(account charter.AccountID, limit int) []ledger.Posting {
	page, absent := v.InReach(account, math.MaxUint64, limit)
	if absent != nil && !absent.Archived {
		panic(failure{*absent})
	}
	return page
}

// InReach returns up to limit postings that end with the one numbered last, oldest first. It stops short of a volume that is out of reach, and says which.
func (v *View) InReach(account charter.AccountID, last uint64, limit int) (page []ledger.Posting, absent *volume.OutOfReach) {
	absent = unlessOutOfReach(func() {
		for posting := range v.books.backFrom(account, last, limit) {
			page = append(page, posting)
		}
	})
	slices.Reverse(page)
	return page, absent
}

// BeforeWaiting has a function called before each read from the archive, which may take seconds.
func (v *View) BeforeWaiting(call func()) {
	if pages, ok := v.books.pages.(*volume.Reader); ok {
		pages.BeforeArchive = call
	}
}
