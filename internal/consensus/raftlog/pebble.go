package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A PebbleLog does a Log's work in a Pebble of its own, for comparison: build
// with -tags pebblelog. It has the same index and cache in memory.
type PebbleLog struct {
	db      *pebble.DB
	options Options

	mu     sync.Mutex
	index  index
	state  State
	stamps [2]Stamp
	bytes  int64
}

var stateKey = []byte("s")

func entryKey(i uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), i) }

// OpenPebble is like Open.
func OpenPebble(options Options) (*PebbleLog, error) {
	options.KeepBytes = cmp.Or(options.KeepBytes, 256<<20)
	settings := &pebble.Options{FS: options.FS, MemTableSize: 16 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 1000}
	settings.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(options.Dir, settings)
	if err != nil {
		return nil, err
	}
	l := &PebbleLog{db: db, options: options}
	l.index.cacheLimit = 8 << 20
	return l, l.recover()
}

func (l *PebbleLog) recover() error {
	value, closer, err := l.db.Get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	r, _, _ := decodeRecord(value, 0, &segment{})
	l.state, l.index.base, l.stamps = r.state, r.base, [2]Stamp{{0, r.sequence}, {0, r.sequence - 1}}
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(0), UpperBound: stateKey})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		p := place{term: binary.BigEndian.Uint64(it.Value()), kind: pb.EntryType(it.Value()[8]), size: uint32(len(it.Value()) - 9)}
		l.index.places, l.bytes = append(l.index.places, p), l.bytes+int64(p.size)
	}
	return it.Close()
}

// Write is as in Log.
func (l *PebbleLog) Write(w *Write) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	r, bytes := record{sequence: l.stamps[0].Sequence + 1, state: w.State, base: l.index.base}, l.bytes
	if w.Reset != nil {
		r.base, bytes = *w.Reset, 0
		batch.DeleteRange(entryKey(0), stateKey, nil)
	} else if bytes > l.options.KeepBytes+16<<20 {
		for r.base.Index < min(w.Durable, w.Wanted, l.index.last().Index) && bytes > l.options.KeepBytes {
			r.base = l.index.point(r.base.Index + 1)
			bytes -= int64(l.index.place(r.base.Index).size)
		}
		batch.DeleteRange(entryKey(0), entryKey(r.base.Index+1), nil)
	}
	var places []place
	for i, e := range w.Entries {
		if i == 0 && e.GetIndex() <= l.index.last().Index {
			batch.DeleteRange(entryKey(e.GetIndex()), stateKey, nil)
		}
		op := batch.SetDeferred(9, 9+len(e.Data))
		copy(op.Key, entryKey(e.GetIndex()))
		binary.BigEndian.PutUint64(op.Value, e.GetTerm())
		op.Value[8] = byte(e.GetType())
		copy(op.Value[9:], e.Data)
		op.Finish()
		places, bytes = append(places, place{term: e.GetTerm(), kind: e.GetType(), size: uint32(len(e.Data))}), bytes+int64(len(e.Data))
	}
	batch.Set(stateKey, r.encode(nil, nil, &segment{}), nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.Reset != nil {
		l.index.restart(r.base)
	}
	if len(places) > 0 {
		l.index.add(w.Entries[0].GetIndex(), places)
	}
	l.index.dropThrough(r.base)
	l.index.remember(w.Entries)
	l.state, l.bytes, l.stamps = w.State, bytes, [2]Stamp{{0, r.sequence}, l.stamps[0]}
	return nil
}

// Entries is as in Log.
func (l *PebbleLog) Entries(from, to, maxBytes uint64) (entries []*pb.Entry, err error) {
	defer l.lock()()
	if from <= l.index.base.Index {
		return nil, raft.ErrCompacted
	}
	for to = l.index.fit(from, to, maxBytes); from < to; from++ {
		e := l.index.cached(from)
		if e == nil {
			value, closer, err := l.db.Get(entryKey(from))
			if err != nil {
				return nil, err
			}
			p := l.index.place(from)
			e = &pb.Entry{Index: new(from), Term: &p.term, Type: &p.kind, Data: append([]byte(nil), value[9:]...)}
			closer.Close()
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Term is as in Log.
func (l *PebbleLog) Term(i uint64) (uint64, error) {
	defer l.lock()()
	if i < l.index.base.Index {
		return 0, raft.ErrCompacted
	} else if i > l.index.last().Index {
		return 0, raft.ErrUnavailable
	}
	return l.index.point(i).Term, nil
}

func (l *PebbleLog) lock() func() { l.mu.Lock(); return l.mu.Unlock }

func (l *PebbleLog) FirstIndex() (uint64, error) {
	defer l.lock()()
	return l.index.base.Index + 1, nil
}
func (l *PebbleLog) LastIndex() (uint64, error) { defer l.lock()(); return l.index.last().Index, nil }
func (l *PebbleLog) State() State               { defer l.lock()(); return l.state }
func (l *PebbleLog) Stamps() (Stamp, Stamp)     { defer l.lock()(); return l.stamps[0], l.stamps[1] }
func (l *PebbleLog) Bytes() int64               { defer l.lock()(); return l.bytes }
func (l *PebbleLog) Damaged() bool              { return false }
func (l *PebbleLog) Untidy() bool               { return false }
func (l *PebbleLog) Tidy() error                { return nil }
func (l *PebbleLog) Close() error               { return l.db.Close() }
