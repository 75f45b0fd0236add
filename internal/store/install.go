package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// incomingDir holds a snapshot's tables until all of them have been checked.
const incomingDir = "incoming"

// Install replaces the whole state with a snapshot of the same region that is
// no older, and makes it durable. Readers see the old state until then, and so
// does a restart after a crash. A bad snapshot changes nothing.
func (s *Store) Install(from io.Reader) (Position, error) {
	if err := s.enter(); err != nil {
		return Position{}, err
	}
	defer s.users.Done()
	tables := tableWriter{store: s, dir: s.config.FS.PathJoin(s.config.Dir, incomingDir)}
	defer s.config.FS.RemoveAll(tables.dir) // Open removes whatever this leaves.
	if err := tables.receive(from); err != nil {
		return Position{}, err
	}
	// Pebble would flush by itself, but would wait for ever on a failed disk.
	if err := s.Flush(); err != nil {
		return Position{}, err
	}
	err := s.change(func() {
		everything := pebble.KeyRange{Start: headKey, End: []byte{spacesEnd}}
		_, err := s.disk.db.IngestAndExcise(context.Background(), tables.paths, nil, nil, everything)
		must(errors.Join(err, s.disk.failure()))
		s.load()
	})
	s.watchers.wakeAll()
	return s.Applied(), err
}

// A tableWriter turns ascending rows into Pebble's files.
type tableWriter struct {
	store *Store
	dir   string
	paths []string

	table    *sstable.Writer
	spaceEnd byte
	room     int64
}

func (t *tableWriter) receive(from io.Reader) error {
	config := t.store.config
	if err := config.FS.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	r := snapshotReader{from: from}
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
	return errors.Join(err, t.finish())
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

func (t *tableWriter) begin() error {
	// These tables do not trickle: a node that needs them is answering nobody.
	fs, disk := t.store.config.FS, t.store.disk
	path := fs.PathJoin(t.dir, fmt.Sprintf("%d.sst", len(t.paths)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(buffered(file), vfs.SyncingFileOptions{BytesPerSync: disk.options.BytesPerSync})
	options := disk.options.MakeWriterOptions(len(disk.options.Levels)-1, disk.db.TableFormat())
	t.table, t.paths = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), append(t.paths, path)
	return nil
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
