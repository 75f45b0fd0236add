package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Each payment of a till's code asks for a row that is hardly ever there, in a table that only grows. Pebble's Get
// uses no filter at the lowest level, so in an old region that would be a read of the disk for each, under the ledger's lock.
// A batch's rows are therefore sought beforehand, and with those filters for as long as they fit in memory.
const (
	// bytesPerFilterByte is a sale's row, of 32 bytes, over its ten bits.
	bytesPerFilterByte = 25
	// The table is weighed after so many sales, which add 2 MiB.
	weighedEvery = 1 << 16
	// unfilteredReaders keep a disk busy once each sale is a read.
	unfilteredReaders = 8
)

// expectedSales belong to Apply's goroutine.
type expectedSales struct {
	// found are rows as they stand until the next Apply, which takes them. They are handed over whole,
	// since a test may call Apply beside a running node's.
	found      atomic.Pointer[[]expectedRow]
	filtersFit bool
	toWeighing int
}

type expectedRow struct{ key, value []byte }

func (s *Store) expectSales(orders []*order.Signed) {
	s.books.sales.found.Store(nil)
	var rows []expectedRow
	for _, signed := range orders {
		if table, key, isSale := ledger.SaleRowOf(&signed.Order); isSale {
			rows = append(rows, expectedRow{key: tableKey(table, key)})
		}
	}
	if len(rows) > 0 && s.seekSales(rows) == nil { // Otherwise Apply meets the fault, if it needs that row.
		s.books.sales.found.Store(&rows)
	}
}

func (s *Store) seekSales(rows []expectedRow) error {
	e := &s.books.sales
	slices.SortFunc(rows, func(a, b expectedRow) int { return bytes.Compare(a.key, b.key) })
	space := rows[0].key[0]
	options := pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}}
	if e.toWeighing -= len(rows); e.toWeighing < 0 {
		size, err := s.disk.db.EstimateDiskUsage(options.LowerBound, options.UpperBound)
		e.filtersFit = err == nil && int64(size)/bytesPerFilterByte < s.config.Memory.sizes().cache/3 // The memtables take half.
		e.toWeighing = weighedEvery
	}
	if options.UseL6Filters = e.filtersFit; e.filtersFit {
		return s.seekAll(rows, options)
	}
	var readers errgroup.Group
	for some := range slices.Chunk(rows, (len(rows)+unfilteredReaders-1)/unfilteredReaders) {
		readers.Go(func() error { return s.seekAll(some, options) })
	}
	return readers.Wait()
}

func (s *Store) seekAll(rows []expectedRow, options pebble.IterOptions) error {
	cursor, err := s.disk.db.NewIter(&options)
	if err != nil {
		return err
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		if cursor.SeekPrefixGE(rows[i].key) {
			rows[i].value, err = cursor.ValueAndErr()
			rows[i].value = bytes.Clone(rows[i].value)
		}
		err = cmp.Or(err, cursor.Error())
	}
	return cmp.Or(err, cursor.Close())
}

// takeExpected comes before the entries.
func (b *books) takeExpected() {
	if rows := b.sales.found.Swap(nil); rows != nil {
		for _, row := range *rows {
			b.cache.keep(row.key, row.value)
		}
	}
}
