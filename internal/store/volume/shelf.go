package volume

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// A Shelf is a directory of volumes, and the newest pages, which wait in memory until
// Save. It does not know which of its files count: its owner keeps the labels, and gives
// them to Load. Any closed volume may be missing.
//
// It is safe for concurrent use, except that Load, Append and Close must come from one
// goroutine at a time.
type Shelf struct {
	// Archive may be set before the shelf is used, and Secret must be then. It returns the one that the archive is encrypted with.
	Archive Archive
	Secret  func() ([]byte, error)

	fs        vfs.FS
	dir       string
	orphanDir string
	pace      func(bytes int) // waits for a turn to write

	saving sync.Mutex // held throughout Save, and guards failed
	failed error

	mu       sync.Mutex
	labels   []Label  // of the closed volumes; only ever appended to
	saved    uint64   // the first page that is in no file
	unsaved  []*Page  // from that page on
	trailers [][]byte // of the last closed volumes, whose files are unfinished
}

// NewShelf touches no file. The first directory must exist.
func NewShelf(fs vfs.FS, dir, orphanDir string, pace func(bytes int)) *Shelf {
	return &Shelf{Archive: noArchive{}, fs: fs, dir: dir, orphanDir: orphanDir, pace: pace}
}

func (s *Shelf) path(name string) string { return s.fs.PathJoin(s.dir, name) }

// Load takes up a history that ends before some page, and sets aside what was saved beyond.
// Its last pages may be brought along, to be saved in place of whatever the file has.
func (s *Shelf) Load(labels []Label, end uint64, brought []*Page) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	s.labels = labels
	s.saved = end - uint64(len(brought))
	s.unsaved = brought
	s.trailers = nil
	s.mu.Unlock()

	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	open := uint64(len(labels)) + 1
	for _, name := range names {
		switch number, closed := parseName(name); {
		case name == openName(open), closed && number < open:
		case name == closedName(open) && !slices.Contains(names, openName(open)):
			err = s.reopen(open)
		case number >= open:
			err = s.setAside(name)
		default:
			err = s.fs.Remove(s.path(name))
		}
		if err != nil {
			return err
		}
	}
	if err := chunked.SyncDir(s.fs, s.dir); err != nil {
		return err
	}
	s.dropOrphans(func(number uint64) bool { return number < open && slices.Contains(names, closedName(number)) })
	return nil
}

var sparePages = sync.Pool{New: func() any { return new(Page) }}

// Append copies the next page.
func (s *Shelf) Append(page *Page) {
	kept := sparePages.Get().(*Page)
	*kept = *page
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = append(s.unsaved, kept)
}

// Close ends the open volume. The trailer is what follows the pages in its file.
func (s *Shelf) Close(label Label, trailer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.labels = append(s.labels, label)
	s.trailers = append(s.trailers, trailer)
}

// Labels returns those of the closed volumes, oldest first. The caller must not change them.
func (s *Shelf) Labels() []Label {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clip(s.labels)
}

// Last returns the last of some labels, or the Beginning.
func Last(labels []Label) Label {
	if len(labels) == 0 {
		return Beginning
	}
	return labels[len(labels)-1]
}

// finished returns the labels of the volumes that have been given their whole files.
// The caller holds s.mu.
func (s *Shelf) finished() []Label { return s.labels[:len(s.labels)-len(s.trailers)] }

// before returns the label before that of the volume which holds a page.
func before(labels []Label, page uint64) Label {
	return Last(labels[:sort.Search(len(labels), func(i int) bool { return labels[i].End > page })])
}

// Missing returns the labels of the closed volumes that have no file here.
func (s *Shelf) Missing() (missing []Label, err error) {
	s.mu.Lock()
	finished := s.finished()
	s.mu.Unlock()
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, label := range finished {
		if _, here := slices.BinarySearch(names, closedName(label.Number)); !here {
			missing = append(missing, label)
		}
	}
	return missing, nil
}

// Open returns a closed volume's whole file.
func (s *Shelf) Open(label Label) (vfs.File, error) {
	if err := s.finish(label); err != nil {
		return nil, err
	}
	file, err := s.fs.Open(s.path(closedName(label.Number)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.outOfReach(label)
	}
	return file, err
}

// finish saves a closed volume now, if that has yet to be done.
func (s *Shelf) finish(label Label) error {
	s.mu.Lock()
	done := label.Number <= uint64(len(s.finished()))
	s.mu.Unlock()
	if done {
		return nil
	}
	return s.Save()
}

// Add moves in a closed volume's file, if it is exactly what the label says, in place of any other.
func (s *Shelf) Add(label Label, path string) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(checkWhole(label, file), file.Close()); err != nil {
		return err
	}
	if err := s.finish(label); err != nil {
		return err
	}
	if err := s.fs.Rename(path, s.path(closedName(label.Number))); err != nil {
		return err
	}
	return s.syncClosed(label.Number)
}

func checkWhole(label Label, file vfs.File) error {
	if err := label.File().Check(file); err != nil {
		return err
	}
	if more, _ := io.CopyN(io.Discard, file, 1); more > 0 {
		return chunked.ErrDamaged
	}
	return nil
}

// Drop deletes a closed volume's file.
func (s *Shelf) Drop(label Label) error {
	if err := s.finish(label); err != nil {
		return err
	}
	err := s.fs.Remove(s.path(closedName(label.Number)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
