package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/idindex"
)

// A retired file is one of the id index's that no commit needs from an index on.
type retired struct {
	name  string
	index uint64
}

// tendIDs follows each Apply. It waits, outside the lock, for a merge that is about
// to fall due, and removes the files that no restart can need any more.
func (s *Store) tendIDs() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	b := s.books
	s.awaitMerge(b.ids.Due())
	for _, name := range b.ids.Retired() {
		b.retired = append(b.retired, retired{name, b.head.position.Index})
	}
	// Several commits may have one index, so only a later one proves that ours is durable.
	for len(b.retired) > 0 && b.retired[0].index < s.Durable() {
		if err := s.config.FS.Remove(s.idPath(b.retired[0].name)); err != nil {
			s.config.Log.Warn("a file that is no longer needed stays until the next start", "cause", err)
		}
		b.retired = b.retired[1:]
	}
	return nil
}

func (s *Store) awaitMerge(done <-chan struct{}) {
	if done == nil {
		return
	}
	select {
	case <-done:
	default:
		s.disk.trickle.hurry.Store(true) // The next keepUp ends that.
		<-done
	}
}

// idBytes returns the size of the files that the rows name.
func (s *Store) idBytes() (bytes uint64) {
	pinned, err := s.pinIDs()
	if err != nil {
		return 0
	}
	defer pinned.Release()
	for file := range pinned.Files {
		bytes += uint64(file.Size)
	}
	return bytes
}

func (s *Store) idPath(name string) string { return s.config.FS.PathJoin(s.config.Dir, idsDir, name) }

// IDFiles returns the files of the id index at the snapshot's commit.
func (s *Snapshot) IDFiles() (files []chunked.File) {
	for file := range s.books.ids.Files {
		files = append(files, file)
	}
	return files
}

// idFilesNamedBy returns the files of the id index that a row depends on.
func idFilesNamedBy(key, row []byte) ([]chunked.File, error) {
	if key[0] != idSpace {
		return nil, nil
	}
	return idindex.FilesNamedBy(key[1:], row)
}

// receiveFile makes a durable copy of a file, if what it reads is that file.
func receiveFile(fs vfs.FS, path string, f chunked.File, from io.Reader) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(buffered(file), vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	if err = f.Check(io.TeeReader(from, file)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// placeIDFiles moves durable files from a directory to the index's own, for rows that
// are about to replace all others. The caller holds the lock, and must load afterwards.
// Should we crash first, the old rows still have all their files.
func (s *Store) placeIDFiles(dir string, files []chunked.File) {
	fs := s.config.FS
	s.books.ids.Close()
	for _, f := range files {
		must(fs.Rename(fs.PathJoin(dir, f.Name), s.idPath(f.Name)))
	}
	must(chunked.SyncDir(fs, fs.PathJoin(s.config.Dir, idsDir)))
}
