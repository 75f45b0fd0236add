package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/wire"
)

// Rows are the index's part of the store's rows, which change with the ledger's.
type Rows interface {
	// Scan yields the rows with from <= key < to. What it yields lasts one step.
	Scan(from, to []byte) iter.Seq2[[]byte, []byte]
	// Replace changes a row that holds exactly old. Nil is no row, on either side.
	Replace(key, old, value []byte)
}

// The first byte of a row's key says what it is. Numbers take eight bytes, big-endian.
const (
	headerRow  = iota // the shape, and then the salt
	shardRow          // and a shard's number: the listing of each of its runs
	journalRow        // and a number: the entries that were added from number × rowKeys on
)

var errRows = errors.New("the rows of the id index make no sense")

func rowKey(kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), kind), number)
}

func (x *Index) rowsOf(kind byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for key, row := range x.Rows.Scan([]byte{kind}, []byte{kind + 1}) {
			if !yield(binary.BigEndian.Uint64(key[1:]), row) {
				return
			}
		}
	}
}

func listRuns(runs []*run) (row []byte) {
	for _, r := range runs {
		row = r.listing.append(row)
	}
	return row
}

func readListings(row []byte) (listings []listing, err error) {
	r := wire.NewReader(row)
	for r.Len() > 0 {
		listings = append(listings, readListing(r))
	}
	if r.Err() != nil {
		return nil, fmt.Errorf("%w: %v", errRows, r.Err())
	}
	return listings, nil
}

// FilesNamedBy returns the files that one of the index's rows depends on.
func FilesNamedBy(key, row []byte) (files []chunked.File, err error) {
	if len(key) == 0 || key[0] != shardRow {
		return nil, nil
	}
	listings, err := readListings(row)
	for _, listed := range listings {
		files = append(files, listed.file)
	}
	return files, err
}

// A journal appends entries to the rows. Its last row is rewritten until it is full,
// so the rows do not depend on where commits fell.
type journal struct {
	added uint64 // how many entries there have ever been
	last  []byte
	saved int // how much of last is in the rows
}

// Save brings the rows up to date. It must come before each commit.
func (x *Index) Save() {
	j := &x.journal
	if j.saved == len(j.last) {
		return
	}
	var old []byte
	if j.saved > 0 {
		old = j.last[:j.saved]
	}
	x.Rows.Replace(rowKey(journalRow, (j.added-1)/x.sizes.rowKeys), old, j.last)
	if j.added%x.sizes.rowKeys == 0 {
		j.last = j.last[:0]
	}
	j.saved = len(j.last)
}

// trimJournal drops the entries that came before a step.
func (x *Index) trimJournal(step uint64) {
	perStep := x.sizes.stepKeys / x.sizes.rowKeys
	var keys, rows [][]byte
	for key, row := range x.Rows.Scan(rowKey(journalRow, step*perStep), rowKey(journalRow, (step+1)*perStep)) {
		keys = append(keys, append([]byte(nil), key...))
		rows = append(rows, append([]byte(nil), row...))
	}
	for i := range keys {
		x.Rows.Replace(keys[i], rows[i], nil)
	}
}
