package volume

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// A Reader reads pages for one goroutine. It keeps one file open, whatever the number of volumes.
type Reader struct {
	// Aside, if set, is how it waits for the disk. Read returns its errors.
	Aside pagecache.Aside

	shelf  *Shelf
	volume uint64
	file   vfs.File
	// fetched are pages that lately came from the archive, where no page cache spares a second reading.
	fetched map[uint64][]byte
}

// Reader returns a new one, which must be closed.
func (s *Shelf) Reader() *Reader { return &Reader{shelf: s} }

// Read reads and checks the pages from first on. It returns at least one, and no
// more than fit in a buffer.
func (r *Reader) Read(first uint64, buffer []byte) (pages []byte, err error) {
	if page, found := r.fetched[first]; found {
		return buffer[:copy(buffer, page)], nil
	}
	s := r.shelf
	s.mu.Lock()
	labels := s.finished()
	end := s.saved
	waiting := first >= end && first-end < uint64(len(s.unsaved))
	if waiting {
		copy(buffer, s.unsaved[first-end][:])
	}
	s.mu.Unlock()
	if waiting {
		return buffer[:PageBytes], nil
	}

	previous := before(labels, first)
	volume := previous.Number + 1
	finished := volume <= uint64(len(labels))
	if finished {
		end = labels[previous.Number].End
	}
	if first < previous.End || first >= end {
		return nil, Damaged{volume, first}
	}
	count := min(end-first, uint64(len(buffer)/PageBytes))
	if err := r.turnTo(volume, finished); err == ErrOutOfReach {
		return r.readArchived(labels[previous.Number], first, buffer[:count*PageBytes])
	} else if err != nil {
		return nil, err
	}
	offset := int64(first-previous.End) * PageBytes
	// A home screen reads a page for each line, nearly always from memory. That takes one system call, and not two.
	if page := buffer[:PageBytes]; r.Aside != nil && count == 1 && pagecache.Read(r.file, page, offset) && isSound(page, first) {
		return page, nil
	}
	if err := r.Aside.Fetch(r.file, offset); err != nil {
		return nil, err
	}
	read, err := r.file.ReadAt(buffer[:count*PageBytes], offset)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", Damaged{volume, first}, err)
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	if pages = soundPages(buffer[:read], first); len(pages) == 0 {
		return nil, Damaged{volume, first}
	}
	return pages, nil
}

// soundPages returns those before the first that is wrong, or cut short.
func soundPages(pages []byte, first uint64) []byte {
	sound := 0
	for sound+PageBytes <= len(pages) && isSound(pages[sound:], first+uint64(sound/PageBytes)) {
		sound += PageBytes
	}
	return pages[:sound]
}

// ExpectBefore asks the disk for some pages before one that has just been read, within its volume.
// The kernel reads ahead by itself, but never backwards.
func (r *Reader) ExpectBefore(page, count uint64) {
	previous := before(r.shelf.Labels(), page)
	if r.file == nil || r.volume != previous.Number+1 {
		return
	}
	end := page - previous.End
	if count = min(count, end); count > 0 {
		_ = r.file.Prefetch(int64(end-count)*PageBytes, int64(count)*PageBytes) // It is only a hint.
	}
}

func (r *Reader) turnTo(volume uint64, finished bool) (err error) {
	if r.file != nil && r.volume == volume {
		return nil
	}
	r.closeFile()
	var file vfs.File
	if !finished {
		file, err = r.shelf.fs.Open(r.shelf.path(openName(volume)))
	}
	if finished || errors.Is(err, fs.ErrNotExist) { // It may have been finished just now.
		file, err = r.shelf.fs.Open(r.shelf.path(closedName(volume)))
	}
	switch {
	case finished && errors.Is(err, fs.ErrNotExist):
		return ErrOutOfReach
	case err != nil:
		return err
	}
	r.volume = volume
	r.file = file
	return nil
}

// Close lets go of the file and the pages. The reader may be used again.
func (r *Reader) Close() {
	r.fetched = nil
	r.closeFile()
}

func (r *Reader) closeFile() {
	if r.file != nil {
		r.file.Close() // It was only read.
		r.file = nil
	}
}
