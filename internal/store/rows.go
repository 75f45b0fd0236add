package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"kestrelsound.coop/islandline/internal/ledger"
)

// The spaces of keys, as the package comment lists them.
const (
	headSpace         = 0x00
	moreTablesSpace   = 0x3f
	archiveSpace      = 'A'
	shelvedSpace      = 'B'
	idSpace           = 'I'
	historyIndexSpace = 'M'
	pageSpace         = 'P'
	balanceSpace      = 'S'
	usageSpace        = 'U'
	labelSpace        = 'V'
	spacesEnd         = labelSpace + 1
)

var headKey = []byte{headSpace}

func numberKey(space byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), space), number)
}

// spaceEnd returns the first byte of the keys beyond key's space. The ledger's
// tables count as three, and the head goes with the first.
func spaceEnd(key []byte) byte {
	for _, table := range ledger.TableBreaks {
		if key[0] < byte(table) {
			return byte(table)
		}
	}
	return max(key[0]+1, archiveSpace)
}

// A Digest stands for a store's whole state. It is the sum of a hash of each
// row, so it does not depend on how the rows came to be there. It finds
// accidents, and is no defence against a liar.
type Digest uint64

func (d Digest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// digestOf returns a row's term in the digest. The head has none, and nor has usage.
func digestOf(key, value []byte) Digest {
	if key[0] == headSpace || key[0] == usageSpace {
		return 0
	}
	var hash xxhash.Digest
	hash.ResetWithSeed(xxhash.Sum64(key))
	hash.Write(value)
	return Digest(hash.Sum64())
}

// rows is the database at one instant. Its methods unwind on errors.
type rows interface {
	// get appends key's value, which is never empty, to buffer. It returns
	// nil if there is no such row.
	get(key, buffer []byte) []byte
	// takeCursor returns a cursor over from <= key < to, which must be given back.
	takeCursor(from, to []byte) *pebble.Iterator
	giveBack(*pebble.Iterator)
}

// scan yields the rows with from <= key < to. What it yields lasts one step.
func scan(in rows, from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := in.takeCursor(from, to)
		defer in.giveBack(cursor)
		for cursor.First(); cursor.Valid(); cursor.Next() {
			value, err := cursor.ValueAndErr()
			must(err)
			if !yield(cursor.Key(), value) {
				return
			}
		}
		must(cursor.Error())
	}
}

// openRows is the database with the uncommitted batch on top.
type openRows struct {
	batch *pebble.Batch
	// applying is set while the store's lock is held for entries. At other times readers
	// share that lock, and so nothing may be kept from one read for the next.
	applying bool
	// idle has the cursors that those entries have used. To move one costs far less than to make one.
	idle []*pebble.Iterator
}

func (o *openRows) endApplying() {
	for _, cursor := range o.idle {
		cursor.Close() // Its error has been met by a scan already.
	}
	o.applying, o.idle = false, nil
}

func (o *openRows) get(key, buffer []byte) []byte {
	value, closer, err := o.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	must(err)
	buffer = append(buffer, value...)
	must(closer.Close())
	return buffer
}

func (o *openRows) takeCursor(from, to []byte) *pebble.Iterator {
	bounds := &pebble.IterOptions{LowerBound: from, UpperBound: to}
	if last := len(o.idle) - 1; last >= 0 {
		cursor := o.idle[last]
		o.idle = o.idle[:last]
		cursor.SetOptions(bounds) // This also shows it what the batch has gained.
		return cursor
	}
	cursor, err := o.batch.NewIter(bounds)
	must(err)
	return cursor
}

func (o *openRows) giveBack(cursor *pebble.Iterator) {
	if !o.applying {
		cursor.Close()
		return
	}
	o.idle = append(o.idle, cursor)
}

// frozenRows is the database as it was when the first cursor was made. Unlike one of
// Pebble's snapshots, a cursor takes no lock and outlives an Install.
//
// To make one costs more than most queries, so all queries share the first, and it is
// cloned only for a query within a scan.
type frozenRows struct {
	first *pebble.Iterator
	idle  []*pebble.Iterator
}

func freezeRows(db *pebble.DB) (*frozenRows, error) {
	cursor, err := db.NewIter(nil)
	return &frozenRows{first: cursor, idle: []*pebble.Iterator{cursor}}, err
}

func (f *frozenRows) get(key, buffer []byte) []byte {
	cursor := f.takeCursor(nil, nil)
	defer f.giveBack(cursor)
	if !cursor.SeekPrefixGE(key) {
		must(cursor.Error())
		return nil
	}
	value, err := cursor.ValueAndErr()
	must(err)
	return append(buffer, value...)
}

func (f *frozenRows) takeCursor(from, to []byte) *pebble.Iterator {
	if len(f.idle) == 0 {
		cursor, err := f.first.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: from, UpperBound: to}})
		must(err)
		return cursor
	}
	cursor := f.idle[len(f.idle)-1]
	f.idle = f.idle[:len(f.idle)-1]
	cursor.SetBounds(from, to)
	return cursor
}

func (f *frozenRows) giveBack(cursor *pebble.Iterator) { f.idle = append(f.idle, cursor) }

func (f *frozenRows) close() {
	for _, cursor := range f.idle {
		cursor.Close() // Its error has been met by a query already.
	}
}
