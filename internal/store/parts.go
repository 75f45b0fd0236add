package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/wire"
)

// A part is some of a snapshot's rows, in a table that Pebble can take as it is. Its file
// is named after the hash of the rows, so there is no note of progress to keep: one that a
// crash has torn, or that has been corrupted since, no longer fits its name.
type part struct {
	path string
	hash hash
	// Its keys are from first on, and below end.
	first, end []byte
	digest     Digest
	bytes      uint64
	// idFiles and labels are what its rows say of the immutable files.
	idFiles []chunked.File
	labels  [][]byte
}

func (s *Store) partsDir() string { return s.path(copyDir, "rows") }

// describePart checks that rows are well formed and ascend.
func (s *Store) describePart(rows []byte) (part, error) {
	p := part{hash: sha256.Sum256(rows), bytes: uint64(len(rows))}
	p.path = s.config.FS.PathJoin(s.partsDir(), fmt.Sprintf("%x.sst", p.hash))
	var last []byte
	for r := wire.NewReader(rows); r.Len() > 0 || last == nil; {
		key, value := r.Bytes(maxFrameBytes), r.Bytes(maxFrameBytes)
		if len(value) == 0 || bytes.Compare(key, last) <= 0 {
			return part{}, fmt.Errorf("%w: a row is out of place", ErrBadSnapshot)
		}
		if last == nil {
			p.first = bytes.Clone(key)
		}
		if err := p.note(key, value); err != nil {
			return part{}, fmt.Errorf("%w: %v", ErrBadSnapshot, err)
		}
		last = key
	}
	p.end = append(bytes.Clone(last), 0)
	return p, nil
}

func (p *part) note(key, value []byte) error {
	p.digest += digestOf(key, value)
	if key[0] == labelSpace {
		p.labels = append(p.labels, bytes.Clone(value))
	}
	named, err := idFilesNamedBy(key, value)
	p.idFiles = append(p.idFiles, named...)
	return err
}

func (s *Store) writePart(rows []byte) (part, error) {
	p, err := s.describePart(rows)
	if err != nil {
		return part{}, err
	}
	if err := s.enter(); err != nil {
		return part{}, err
	}
	defer s.users.Done()
	table, err := s.createTable(p.path)
	if err != nil {
		return part{}, err
	}
	for r := wire.NewReader(rows); r.Len() > 0 && err == nil; {
		err = table.Set(r.Bytes(maxFrameBytes), r.Bytes(maxFrameBytes))
	}
	if err := errors.Join(err, table.Close()); err != nil {
		return part{}, err
	}
	return p, chunked.SyncDir(s.config.FS, s.partsDir())
}

// recoverParts returns the sound parts on the disk, in order and apart. It deletes the rest.
func (s *Store) recoverParts() ([]part, error) {
	fs := s.config.FS
	if err := makeDir(fs, s.partsDir()); err != nil {
		return nil, err
	}
	names, err := fs.List(s.partsDir())
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var sound, kept []part
	var unwanted []string
	for _, name := range names {
		path := fs.PathJoin(s.partsDir(), name)
		if p, err := s.readPart(path); err == nil && p.path == path && p.first[0] != headSpace {
			sound = append(sound, p)
		} else {
			unwanted = append(unwanted, path)
		}
	}
	slices.SortStableFunc(sound, func(a, b part) int { return bytes.Compare(a.first, b.first) })
	for _, p := range sound {
		if len(kept) == 0 || bytes.Compare(kept[len(kept)-1].end, p.first) <= 0 {
			kept = append(kept, p)
		} else {
			unwanted = append(unwanted, p.path) // A crash brought it back from the dead.
		}
	}
	for _, path := range unwanted {
		err = errors.Join(err, fs.Remove(path))
	}
	return kept, err
}

func (s *Store) readPart(path string) (part, error) {
	rows, err := s.readRows(path)
	if err != nil {
		return part{}, err
	}
	return s.describePart(rows)
}

func (s *Store) readRows(path string) ([]byte, error) {
	file, err := s.config.FS.Open(path)
	if err != nil {
		return nil, err
	}
	table, err := s.openTable(context.Background(), file)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	cursor, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	var rows []byte
	for row := cursor.First(); row != nil; row = cursor.Next() {
		value, _, err := row.Value(nil)
		if err != nil {
			return nil, err
		}
		rows = wire.AppendBytes(wire.AppendBytes(rows, row.K.UserKey), value)
	}
	return rows, cursor.Error()
}
