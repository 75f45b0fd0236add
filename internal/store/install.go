package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// incomingDir holds a snapshot's tables until all of them have been checked.
const incomingDir = "incoming"

// Install replaces the whole state with a snapshot of the same region that is
// no older, and makes it durable. Readers see the old state until then, and so
// does a restart after a crash. A bad snapshot changes nothing.
func (s *Store) Install(from io.Reader) (Position, error) {
	return s.install(&snapshotReader{from: from})
}

// Unpack opens a new store of whichever region a snapshot is of, and installs that.
func Unpack(config Config, from io.Reader) (*Store, SnapshotInfo, error) {
	var begun bytes.Buffer
	peek := snapshotReader{from: io.TeeReader(from, &begun)}
	errSeen := errors.New("the head has been read")
	if err := peek.each(func(_, _ []byte) error { return errSeen }); err != errSeen {
		return nil, SnapshotInfo{}, err
	}
	config.Region = peek.head.region
	s, err := Open(config)
	if err != nil {
		return nil, SnapshotInfo{}, err
	}
	r := &snapshotReader{from: io.MultiReader(&begun, from)}
	if _, err := s.install(r); err != nil {
		return nil, SnapshotInfo{}, errors.Join(err, s.Close())
	}
	return s, r.info(), nil
}

func (s *Store) install(from *snapshotReader) (Position, error) {
	if err := s.enter(); err != nil {
		return Position{}, err
	}
	defer s.users.Done()
	tables := tableWriter{store: s, dir: s.config.FS.PathJoin(s.config.Dir, incomingDir)}
	defer s.config.FS.RemoveAll(tables.dir) // Open removes whatever this leaves.
	if err := tables.receive(from); err != nil {
		return Position{}, err
	}
	err := s.replaceRows(tables.paths, func() {
		s.placeIDFiles(tables.dir, tables.files)
		s.placeVolumes(tables.dir, tables.volumes)
	})
	return s.Applied(), err
}

// replaceRows swaps all the rows for those of some tables, in one edit of Pebble's manifest.
// Just before, place moves in the files that the new rows name.
func (s *Store) replaceRows(paths []string, place func()) error {
	// Pebble would flush by itself, but would wait for ever on a failed disk.
	s.flushes.wrote(1) // The head that load wrote is in memory, and was not counted.
	if err := s.Flush(); err != nil {
		return err
	}
	return s.change(func() {
		place()
		everything := pebble.KeyRange{Start: headKey, End: []byte{spacesEnd}}
		_, err := s.disk.db.IngestAndExcise(context.Background(), paths, nil, nil, everything)
		must(errors.Join(err, s.disk.failure()))
		s.load()
		s.watchers.jump(s.books)
	})
}

// A tableWriter turns ascending rows into Pebble's files.
type tableWriter struct {
	store   *Store
	dir     string
	paths   []string
	files   []chunked.File // that the rows name, which are in dir too
	volumes []chunked.File // and so are these

	table    *sstable.Writer
	spaceEnd byte
	room     int64
}

func (t *tableWriter) receive(r *snapshotReader) error {
	config := t.store.config
	if err := config.FS.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	err := r.each(func(key, value []byte) error {
		if t.paths == nil {
			if err := r.head.checkOwner(config); err != nil {
				return err
			}
			if offered, held := r.head.position.Index, t.store.Applied().Index; offered < held {
				return fmt.Errorf("the snapshot is at index %d, and the store is already at %d", offered, held)
			}
		}
		return t.add(key, value)
	})
	if err := errors.Join(err, t.finish()); err != nil {
		return err
	}
	t.files = r.files
	keep := func(file chunked.File, from io.Reader) error {
		return receiveFile(config.FS, config.FS.PathJoin(t.dir, file.Name), file, from)
	}
	if err := r.eachFile(keep); err != nil {
		return err
	}
	return r.eachVolume(func(file chunked.File, from io.Reader) error {
		t.volumes = append(t.volumes, file)
		return keep(file, from)
	})
}

func (t *tableWriter) add(key, value []byte) error {
	if t.room <= 0 || key[0] >= t.spaceEnd {
		if err := errors.Join(t.finish(), t.store.Err()); err != nil {
			return err
		}
		if err := t.begin(); err != nil {
			return err
		}
		t.spaceEnd, t.room = spaceEnd(key), t.store.config.Memory.sizes().file
	}
	t.room -= int64(len(key) + len(value))
	return t.table.Set(key, value)
}

func (t *tableWriter) begin() (err error) {
	path := t.store.config.FS.PathJoin(t.dir, fmt.Sprintf("%d.sst", len(t.paths)))
	t.paths = append(t.paths, path)
	t.table, err = t.store.createTable(path)
	return err
}

// createTable begins a table for replaceRows. It does not trickle: a node that needs one is
// answering nobody.
func (s *Store) createTable(path string) (*sstable.Writer, error) {
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	disk := s.disk
	file = vfs.NewSyncingFile(buffered(file), vfs.SyncingFileOptions{BytesPerSync: disk.options.BytesPerSync})
	options := disk.options.MakeWriterOptions(len(disk.options.Levels)-1, disk.db.TableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// finish syncs and closes the table being written, if there is one.
func (t *tableWriter) finish() error {
	if t.table == nil {
		return nil
	}
	table := t.table
	t.table = nil
	return table.Close()
}
