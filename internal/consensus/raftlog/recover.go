package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/wire"
)

// recover replays every segment and starts a new one, so that nothing is ever
// written after a torn record.
func (l *Log) recover() error {
	names, err := l.options.FS.List(l.options.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var newest record
	next := uint32(1)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, ".log")
		number, err := strconv.ParseUint(digits, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		s := &segment{number: uint32(number)}
		l.segments, next = append(l.segments, s), s.number+1
		if err := l.replay(s, &newest); err != nil {
			return err
		}
	}
	l.settleBase(newest)
	active, err := l.prepare(next, nil, 0)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, active)
	return nil
}

func (l *Log) replay(s *segment, newest *record) error {
	contents, err := l.load(s)
	if err != nil {
		return err
	}
	header := wire.NewReader(contents)
	name, format, salt, sum := header.Take(len(magic)), header.Byte(), header.Uint64(), header.Uint32()
	if header.Err() != nil || string(name) != magic || sum != checksum(contents[:segmentHeaderBytes-4]) {
		l.damaged = true
		return nil
	}
	if format != version {
		return fmt.Errorf("%s is in format %d, and this version of the program reads only %d", l.path(s.number), format, version)
	}
	s.salt = salt
	marker := binary.BigEndian.AppendUint64(nil, salt)
	for offset := segmentHeaderBytes; ; {
		skip := bytes.Index(contents[offset:], marker)
		if skip < 0 {
			return nil
		}
		r, end, ok := decodeRecord(contents, offset+skip, s)
		if !ok {
			offset += skip + 1
			continue
		}
		if r.sequence != newest.sequence+1 {
			// A missing record may have replaced any entry before it.
			l.index.restart(Point{})
			l.stamps = [2]Stamp{}
		}
		l.take(r, s)
		*newest, l.damaged, s.end, offset = r, false, int64(end), end
	}
}

// load reads a segment and syncs it: a process that died may have left a write
// that can be read but would not survive a power cut.
func (l *Log) load(s *segment) ([]byte, error) {
	file, err := l.options.FS.OpenReadWrite(l.path(s.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return nil, err
	}
	l.buffer = slices.Grow(l.buffer[:0], int(info.Size()))[:info.Size()]
	return l.buffer, readAt(l.options.FS, l.path(s.number), l.buffer, 0)
}

// settleBase moves the base past entries that corruption took. Whether they are
// missed depends on what the caller has applied.
func (l *Log) settleBase(newest record) {
	switch {
	case len(l.index.places) == 0:
		l.index.restart(newest.last)
	case l.index.base != newest.base:
		l.index.dropThrough(l.index.point(l.index.base.Index + 1))
	}
}
