package volume

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// pagesPerWrite makes few system calls, and leaves the raft log's syncs little to queue behind.
const pagesPerWrite = 64

// Save returns when all that was appended and closed before the call is durable. After
// an error it saves nothing more, since a failed sync leaves no way to tell what was lost.
func (s *Shelf) Save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	closing := len(s.trailers)
	s.mu.Unlock()
	for range closing + 1 {
		if s.failed == nil {
			s.failed = s.saveVolume()
		}
	}
	return s.failed
}

// Rewrite puts a sound copy of a saved page of the open volume in place of a bad one.
func (s *Shelf) Rewrite(number uint64, page *Page) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	previous := Last(s.finished())
	saved := s.saved
	s.mu.Unlock()
	if number < previous.End || number >= saved {
		return fmt.Errorf("page %d is no longer in the open volume", number)
	}
	if s.failed != nil {
		return s.failed
	}
	return s.write(previous.Number+1, int64(number-previous.End)*PageBytes, []*Page{page}, nil)
}

// saveVolume writes what there is of the oldest unfinished volume.
func (s *Shelf) saveVolume() error {
	s.mu.Lock()
	previous := Last(s.finished())
	pages := s.unsaved
	offset := int64(s.saved-previous.End) * PageBytes
	var trailer []byte
	if len(s.trailers) > 0 {
		trailer = s.trailers[0]
		pages = pages[:s.labels[previous.Number].End-s.saved]
	}
	s.mu.Unlock()
	if len(pages) == 0 && trailer == nil {
		return nil
	}

	if err := s.write(previous.Number+1, offset, pages, trailer); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, page := range pages {
		sparePages.Put(page)
	}
	s.unsaved = slices.Delete(s.unsaved, 0, len(pages))
	s.saved += uint64(len(pages))
	if trailer != nil {
		s.trailers = s.trailers[1:]
	}
	return nil
}

// write puts pages in a volume's file. With a trailer, it finishes the file too.
func (s *Shelf) write(number uint64, offset int64, pages []*Page, trailer []byte) error {
	path := s.path(openName(number))
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(s.writeAt(file, offset, pages, trailer), file.Close()); err != nil {
		return err
	}
	if trailer != nil {
		if err := s.cutTo(path, offset+int64(len(pages)*PageBytes+len(trailer))); err != nil {
			return err
		}
		if err := s.fs.Rename(path, s.path(closedName(number))); err != nil {
			return err
		}
		return s.syncClosed(number)
	}
	return chunked.SyncDir(s.fs, s.dir)
}

func (s *Shelf) writeAt(file vfs.File, offset int64, pages []*Page, trailer []byte) error {
	buffer := make([]byte, 0, min(len(pages), pagesPerWrite)*PageBytes)
	for some := range slices.Chunk(pages, pagesPerWrite) {
		buffer = buffer[:0]
		for _, page := range some {
			buffer = append(buffer, page[:]...)
		}
		s.pace(len(buffer))
		if _, err := file.WriteAt(buffer, offset); err != nil {
			return err
		}
		offset += int64(len(buffer))
		if len(some) == pagesPerWrite {
			// The disk begins on these now, so that the last sync is short.
			if _, err := file.SyncTo(offset); err != nil {
				return err
			}
		}
	}
	if trailer != nil {
		if _, err := file.WriteAt(trailer, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// cutTo drops what lies beyond a file's proper end. Pages saved before a crash are
// nearly always written again just as they were, but not if the log was salvaged.
func (s *Shelf) cutTo(path string, size int64) error {
	info, err := s.fs.Stat(path)
	if err != nil || info.Size() == size {
		return err
	}
	long, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	defer long.Close()
	cut, err := s.fs.Create(path+chunked.Unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(cut, long, size)
	if err := errors.Join(err, cut.Sync(), cut.Close()); err != nil {
		return err
	}
	return s.fs.Rename(path+chunked.Unfinished, path)
}
