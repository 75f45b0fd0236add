package store

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/idindex"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Closed volumes and id files are the same on every replica, and are nearly all of an old
// store. Corruption in one is repaired where it lies, with a chunk from any peer, while the store
// goes on working. Only corruption in the rows or in the open volume is [Damage].

// corruptFiles are the files in which a read or a scrub has met corruption, in that order. Each has
// an empty file of the same name in dir, so that a restart does not take it for a sound copy.
type corruptFiles struct {
	fs  vfs.FS
	dir string

	mu    sync.Mutex
	files []chunked.File
}

func (r *corruptFiles) add(file chunked.File) (isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.files, file) {
		return false
	}
	r.files = append(r.files, file)
	return true
}

func (r *corruptFiles) remove(file chunked.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.files = slices.DeleteFunc(r.files, func(other chunked.File) bool { return other == file })
	_ = r.fs.Remove(r.fs.PathJoin(r.dir, file.Name)) // A note that stays costs one more check.
}

// corruptionDir holds the notes of corruption.
const corruptionDir = "rotten"

// note does its best on a disk that may be failing. Without the note, the next scrub finds the corruption again.
func (r *corruptFiles) note(file chunked.File) {
	if makeDir(r.fs, r.dir) != nil {
		return
	}
	note, err := r.fs.Create(r.fs.PathJoin(r.dir, file.Name), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = errors.Join(note.Sync(), note.Close(), chunked.SyncDir(r.fs, r.dir))
	}
}

// recallRot takes up the notes of earlier runs, as the store opens.
func (s *Store) recallCorruption() {
	corrupted := &s.disk.corrupted
	names, _ := corrupted.fs.List(corrupted.dir) // Most stores have no such directory.
	recall := func(file chunked.File) {
		if slices.Contains(names, file.Name) {
			corrupted.add(file)
		}
	}
	for _, label := range s.Volumes() {
		recall(label.File())
	}
	pinned := s.books.ids.Pin()
	defer pinned.Release()
	for file := range pinned.Files {
		recall(file)
	}
}

// fileAtFault returns the immutable file that an error blames, if it blames one.
func (d *disk) fileAtFault(err error) (file chunked.File, found bool) {
	if damaged, ok := errors.AsType[chunked.Damaged](err); ok {
		return damaged.File, true
	}
	if damage, ok := errors.AsType[idindex.Damage](err); ok {
		return damage.File, true
	}
	labels := d.shelf.Labels()
	if damaged, ok := errors.AsType[volume.Damaged](err); ok && damaged.Volume <= uint64(len(labels)) {
		return labels[damaged.Volume-1].File(), true
	}
	return file, false
}

// CorruptFiles returns the files that wait to be repaired.
func (s *Store) CorruptFiles() []chunked.File {
	s.disk.corrupted.mu.Lock()
	defer s.disk.corrupted.mu.Unlock()
	return slices.Clone(s.disk.corrupted.files)
}

// RepairFile begins to repair a corrupt file. It returns nil if the store no longer has that file.
func (s *Store) RepairFile(file chunked.File, peers Peers, ids []uint64) (*Download, error) {
	finish := func() error {
		s.disk.corrupted.remove(file)
		return nil
	}
	var held bool
	err := s.withFile(nil, file, func(io.ReaderAt) error {
		held = true
		return nil
	})
	if err != nil && !errors.Is(err, volume.ErrOutOfReach) {
		return nil, err
	}
	if !held {
		return nil, finish()
	}
	path := s.path(idsDir, file.Name)
	if _, isVolume := s.volumeOf(file); isVolume {
		path = s.path(volumesDir, file.Name)
	}
	repair, err := chunked.BeginRepair(s.config.FS, path, file)
	if err != nil {
		return nil, err
	}
	return &Download{file: file, source: newDonors(peers, ids).sourceOf(file), repair: repair, finish: finish}, nil
}

func (s *Store) volumeOf(file chunked.File) (volume.Label, bool) {
	labels := s.Volumes()
	i := slices.IndexFunc(labels, func(label volume.Label) bool { return label.Root == file.Hash })
	if i < 0 || labels[i].File() != file {
		return volume.Label{}, false
	}
	return labels[i], true
}

func (s *Store) pinIDs() (pinned *idindex.Version, err error) {
	err = s.Read(func(*ledger.Ledger) { pinned = s.books.ids.Pin() })
	return pinned, err
}

// Holdings say which closed volumes a store has. Each was checked against its label when
// it came, and by every scrub since.
type Holdings struct {
	// Closed counts the region's closed volumes, as far as the store knows.
	Closed uint64 `json:"closed,omitempty"`
	// Missing and Corrupt are numbers, in order.
	Missing []uint64 `json:"missing,omitempty"`
	Corrupt []uint64 `json:"rotten,omitempty"`
	// Archived are in the archive in place of this disk, and are Missing too while that is out of reach.
	// Unsecured are those of them that are not known to have three copies there.
	Archived  []uint64 `json:"archived,omitempty"`
	Unsecured []uint64 `json:"unsecured,omitempty"`
}

// Holdings returns the store's own.
func (s *Store) Holdings() (Holdings, error) {
	h := Holdings{Closed: uint64(len(s.Volumes()))}
	missing, err := s.MissingVolumes()
	for _, label := range missing {
		h.Missing = append(h.Missing, label.Number)
	}
	for _, file := range s.CorruptFiles() {
		if label, isVolume := s.volumeOf(file); isVolume {
			h.Corrupt = append(h.Corrupt, label.Number)
		}
	}
	slices.Sort(h.Corrupt)
	archived, unlisted := s.ArchivedVolumes()
	for _, label := range archived {
		if h.Archived = append(h.Archived, label.Number); !s.disk.shelf.Archive.IsSecured(label) {
			h.Unsecured = append(h.Unsecured, label.Number)
		}
	}
	return h, errors.Join(err, unlisted)
}

// IsArchived reports whether a volume is among the Archived.
func (h Holdings) IsArchived(number uint64) bool {
	_, archived := slices.BinarySearch(h.Archived, number)
	return archived
}

// IsSecured reports whether it has been read back from there.
func (h Holdings) IsSecured(number uint64) bool {
	_, unsecured := slices.BinarySearch(h.Unsecured, number)
	return h.IsArchived(number) && !unsecured
}

// OutOfReach returns the archived volumes that cannot be read.
func (h Holdings) OutOfReach() []uint64 { return slices.DeleteFunc(slices.Clone(h.Archived), h.Has) }

// Has reports whether there is a file for a volume, sound or not.
func (h Holdings) Has(number uint64) bool {
	_, missing := slices.BinarySearch(h.Missing, number)
	return number <= h.Closed && !missing
}

// HasSound reports whether there is one with no known corruption.
func (h Holdings) HasSound(number uint64) bool {
	return h.Has(number) && !slices.Contains(h.Corrupt, number)
}

// Lacks reports whether a volume is neither sound on the disk nor archived.
func (h Holdings) Lacks(number uint64) bool { return !h.HasSound(number) && !h.IsArchived(number) }
