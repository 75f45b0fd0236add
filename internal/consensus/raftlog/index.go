package raftlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is roughly what an entry takes in memory besides its data.
const entryOverheadBytes = 160

// An index knows where every entry is, and holds the newest ones themselves.
type index struct {
	base   Point   // the entry before the first
	places []place // of the entries after base

	cache      []*pb.Entry // the last len(cache) entries
	cacheBytes int64
	cacheLimit int64
}

func (x *index) last() Point { return x.point(x.base.Index + uint64(len(x.places))) }

func (x *index) point(i uint64) Point {
	if i == x.base.Index {
		return x.base
	}
	return Point{i, x.place(i).term}
}

// holds reports whether an entry is here, or is the base.
func (x *index) holds(entry Point) bool {
	return x.base.Index <= entry.Index && entry.Index <= x.last().Index && x.point(entry.Index) == entry
}

func (x *index) place(i uint64) place { return x.places[i-x.base.Index-1] }

func (x *index) restart(base Point) { *x = index{base: base, cacheLimit: x.cacheLimit} }

// add replaces the entries from first on. While the log is being opened, they
// need not adjoin those it has; the base's term is then unknown.
func (x *index) add(first uint64, places []place) {
	if last := x.last().Index; first <= x.base.Index || first > last+1 {
		x.restart(Point{Index: first - 1})
	} else if first <= last {
		x.places, x.cache, x.cacheBytes = x.places[:first-x.base.Index-1], nil, 0
	}
	x.places = append(x.places, places...)
}

func (x *index) dropThrough(base Point) {
	if base.Index > x.last().Index {
		x.restart(base)
	} else if base.Index >= x.base.Index {
		x.places, x.base = x.places[base.Index-x.base.Index:], base
	}
}

// remember caches entries that were just added.
func (x *index) remember(entries []*pb.Entry) {
	for _, entry := range entries {
		x.cache = append(x.cache, entry)
		x.cacheBytes += int64(len(entry.Data)) + entryOverheadBytes
	}
	for x.cacheBytes > x.cacheLimit {
		x.cacheBytes -= int64(len(x.cache[0].Data)) + entryOverheadBytes
		x.cache[0], x.cache = nil, x.cache[1:]
	}
}

func (x *index) cached(i uint64) *pb.Entry {
	if back := x.last().Index - i; back < uint64(len(x.cache)) {
		return x.cache[uint64(len(x.cache))-1-back]
	}
	return nil
}

// FirstIndex is as in raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.index.base.Index + 1, nil
}

// LastIndex is as in raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.index.last().Index, nil
}

// Term is as in raft.Storage.
func (l *Log) Term(i uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case i < l.index.base.Index:
		return 0, raft.ErrCompacted
	case i > l.index.last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.index.point(i).Term, nil
}

// Entries is as in raft.Storage. It checks what it reads from the disk.
func (l *Log) Entries(from, to, maxBytes uint64) (entries []*pb.Entry, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case from <= l.index.base.Index:
		return nil, raft.ErrCompacted
	case to > l.index.last().Index+1:
		return nil, raft.ErrUnavailable
	}
	to = l.index.fit(from, to, maxBytes)
	for from < to && l.index.cached(from) == nil {
		read, err := l.read(from, to)
		if err != nil {
			l.dropOutline(l.index.place(from).segment)
			return nil, fmt.Errorf("reading entry %d of the raft log: %w", from, err)
		}
		entries, from = append(entries, read...), from+uint64(len(read))
	}
	for ; from < to; from++ {
		entries = append(entries, l.index.cached(from))
	}
	return entries, nil
}

// fit shortens a range of entries to maxBytes, but not to nothing.
func (x *index) fit(from, to, maxBytes uint64) uint64 {
	const framingBytes = 32 // no less than raft counts for an entry's other fields
	var total uint64
	for i := from; i < to; i++ {
		if total += uint64(x.place(i).size) + framingBytes; total > maxBytes && i > from {
			return i
		}
	}
	return to
}

// read returns as many of the entries in [from, to) as share the first's segment.
func (l *Log) read(from, to uint64) ([]*pb.Entry, error) {
	first, end := l.index.place(from), from+1
	for end < to && l.index.place(end).segment == first.segment {
		end++
	}
	last := l.index.place(end - 1)
	span := make([]byte, last.offset+last.size-first.offset)
	if err := readAt(l.options.FS, l.path(first.segment), span, int64(first.offset)); err != nil {
		return nil, err
	}
	entries := make([]*pb.Entry, 0, end-from)
	for i := from; i < end; i++ {
		p := l.index.place(i)
		data := span[p.offset-first.offset:][:p.size:p.size]
		if checksum(data) != p.checksum {
			return nil, fmt.Errorf("%s is corrupt at byte %d", l.path(p.segment), p.offset)
		}
		entries = append(entries, &pb.Entry{Index: new(i), Term: new(p.term), Type: new(p.kind), Data: data})
	}
	return entries, nil
}

func readAt(fs vfs.FS, path string, into []byte, offset int64) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if n, err := file.ReadAt(into, offset); n < len(into) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
