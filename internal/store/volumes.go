package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// volumesDir is the shelf, within the store's directory.
const volumesDir = "volumes"

// orphansDir keeps the volumes that a start found beyond the end of the rows.
const orphansDir = "orphaned"

// VolumeBytes is a good length at which to close a volume: a restart plays it in about a
// second, and a slow disk reads it in as long.
const VolumeBytes = 128 << 20

// CloseVolume leaves the books as a restart would find them with an empty open volume.
func (b *books) CloseVolume() {
	b.turnPage()
	trailer, root := b.hasher.Trailer()
	label := volume.Last(b.labels).Next(b.head.history.number, root)
	b.insert(numberKey(labelSpace, label.Number), label.Append(nil))
	b.shelf.Close(label, trailer)
	b.open(b.shelf.Labels())

	kept := b.checkpoints.digest()
	b.head.passes(kept - b.head.passing) // The label now stands for the pages.
	b.head.cause = 0
	b.saveBalances()
	b.ids.Save()
	b.freezeState(label)
}

// open turns to the volume that follows some labels.
func (b *books) open(labels []volume.Label) {
	b.labels = labels
	b.hasher = chunked.NewHasher()
	b.firstAllowed = volume.Last(labels).End
	b.pages.Close()
}

// isHot reports whether a page lies in the open volume.
func (b *books) isHot(page uint64) bool { return page >= b.firstAllowed }

// RecentPosting finds all that it reads in the open volume: an index entry and a cause are
// never in an earlier one than their posting.
func (b *books) RecentPosting(account charter.AccountID, seq uint64) (p ledger.Posting, found, closed bool) {
	if b.ledger.Exists(account) {
		if slot := b.ledger.Slot(account); slot < len(b.closed) && 0 < seq && seq <= b.closed[slot] {
			return p, false, true
		}
	}
	p, found = b.Posting(account, seq)
	return p, found, false
}

// loadVolumes takes up the shelf. A snapshot brings the open volume as rows, which go
// there now. The flush that forgets those rows will first have saved the pages.
func (b *books) loadVolumes() {
	labels := readLabels(b.rows)
	var brought []*volume.Page
	for _, page := range scan(b.rows, []byte{pageSpace}, []byte{pageSpace + 1}) {
		if len(page) != pageBytes {
			corrupt("a page of %d bytes", len(page))
		}
		brought = append(brought, new(volume.Page(page)))
	}
	must(b.shelf.Load(labels, b.head.history.number, brought))
	if len(brought) > 0 {
		must(b.batch.DeleteRange([]byte{pageSpace}, []byte{pageSpace + 1}, nil))
		b.unflushed = len(brought) * pageBytes
	}
	b.open(labels)
}

func readLabels(in rows) (labels []volume.Label) {
	for _, row := range scan(in, []byte{labelSpace}, []byte{labelSpace + 1}) {
		var err error
		labels, err = volume.AppendLabel(labels, row)
		must(err)
	}
	return labels
}

// hotRows yields the rows with from <= key < to, and among them the open volume's
// pages, as if those were rows too. What it yields lasts one step.
func (f *frozenBooks) hotRows(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		first := volume.Last(f.labels).End
		pageAt := func(bound []byte) uint64 {
			return first + uint64(sort.Search(int(f.head.history.number-first), func(i int) bool {
				return bytes.Compare(numberKey(pageSpace, first+uint64(i)), bound) >= 0
			}))
		}
		pages := f.pagesBetween(pageAt(from), pageAt(to))
		yieldPages := func() bool {
			for number, page := range pages {
				if !yield(numberKey(pageSpace, number), page) {
					return false
				}
			}
			pages = nil
			return true
		}
		for key, value := range scan(f.rows, from, to) {
			if key[0] > pageSpace && pages != nil && !yieldPages() || !yield(key, value) {
				return
			}
		}
		if pages != nil {
			yieldPages()
		}
	}
}

// Volumes returns the labels of the closed volumes, oldest first. Do not change them.
func (s *Store) Volumes() []volume.Label { return s.disk.shelf.Labels() }

// Volumes returns the labels of those that were closed at the view's commit.
func (v *View) Volumes() []volume.Label { return v.books.labels }

// Volumes returns the labels of those that were closed at the snapshot's commit.
func (s *Snapshot) Volumes() []volume.Label { return s.books.labels }

// OpenVolumeBytes returns the number of the open volume, and how long it has grown.
func (s *Store) OpenVolumeBytes() (number uint64, bytes int64) {
	s.Read(func(l *ledger.Ledger) {
		number = l.OpenVolume()
		bytes = int64(s.books.head.history.end()) - int64(s.books.firstAllowed*pageBytes)
	})
	return number, bytes
}

// MissingVolumes returns the labels of the closed volumes that cannot be read, from this disk or from the archive.
func (s *Store) MissingVolumes() ([]volume.Label, error) {
	absent, err := s.disk.shelf.Missing()
	return slices.DeleteFunc(absent, s.disk.shelf.Archive.InReach), err
}

// OpenVolume returns the file of a closed volume, or a [volume.OutOfReach].
func (s *Store) OpenVolume(number uint64) (file vfs.File, err error) {
	err = s.withVolume(number, func(label volume.Label) error {
		file, err = s.disk.shelf.Open(label)
		return err
	})
	return file, err
}

// AddVolume moves a synced file of the same file system into the store, if it is exactly
// that closed volume and no seal says otherwise. It takes the place of a damaged one.
func (s *Store) AddVolume(number uint64, path string) error {
	if err := s.CheckSeal(); err != nil {
		return err
	}
	return s.withVolume(number, func(label volume.Label) error { return s.disk.shelf.Add(label, path) })
}

// DropVolume deletes a closed volume from this disk. It is for the caller to know of other copies.
func (s *Store) DropVolume(number uint64) error { return s.withVolume(number, s.disk.shelf.Drop) }

var errNotClosed = errors.New("no such volume has been closed")

func (s *Store) withVolume(number uint64, use func(volume.Label) error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	labels := s.Volumes()
	if number == 0 || number > uint64(len(labels)) {
		return fmt.Errorf("volume %d: %w", number, errNotClosed)
	}
	return use(labels[number-1])
}

// heldVolumes returns those of some closed volumes that are on this disk.
func (s *Store) heldVolumes(labels []volume.Label) ([]volume.Label, error) {
	missing, err := s.disk.shelf.Missing()
	lacks := map[uint64]bool{}
	for _, label := range missing {
		lacks[label.Number] = true
	}
	return slices.DeleteFunc(slices.Clone(labels), func(label volume.Label) bool { return lacks[label.Number] }), err
}

// volumeBytes returns about how much of the disk the volumes take.
func (s *Store) volumeBytes() uint64 {
	_, bytes := s.OpenVolumeBytes()
	held, _ := s.heldVolumes(s.Volumes())
	for _, label := range held {
		bytes += label.File().Size
	}
	return uint64(bytes)
}

// placeVolumes is placeIDFiles for closed volumes. Should we crash first, the next start
// sets aside those that the old rows do not name.
func (s *Store) placeVolumes(dir string, files []chunked.File) {
	fs, shelf := s.config.FS, s.config.FS.PathJoin(s.config.Dir, volumesDir)
	for _, f := range files {
		must(fs.Rename(fs.PathJoin(dir, f.Name), fs.PathJoin(shelf, f.Name)))
	}
	must(chunked.SyncDir(fs, shelf))
}
