package store

import (
	"bytes"
	"cmp"
	"slices"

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

// expectedSales are rows as they stand until the next Apply. They belong to its goroutine.
type expectedSales struct {
	rows       []expectedRow
	filtersFit bool
	toWeighing int
}

type expectedRow struct{ key, value []byte }

func (s *Store) expectSales(orders []*order.Signed) (err error) {
	e := &s.books.sales
	e.rows = e.rows[:0]
	for _, signed := range orders {
		if table, key, isSale := ledger.SaleRowOf(&signed.Order); isSale {
			e.rows = append(e.rows, expectedRow{key: tableKey(table, key)})
		}
	}
	if len(e.rows) == 0 {
		return nil
	}
	slices.SortFunc(e.rows, func(a, b expectedRow) int { return bytes.Compare(a.key, b.key) })
	space := e.rows[0].key[0]
	options := pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}}
	if e.toWeighing -= len(e.rows); e.toWeighing < 0 {
		size, err := s.disk.db.EstimateDiskUsage(options.LowerBound, options.UpperBound)
		e.filtersFit = err == nil && int64(size)/bytesPerFilterByte < s.config.Memory.sizes().cache/3 // The memtables take half.
		e.toWeighing = weighedEvery
	}
	if options.UseL6Filters = e.filtersFit; e.filtersFit {
		return s.seekAll(e.rows, options)
	}
	var readers errgroup.Group
	for some := range slices.Chunk(e.rows, (len(e.rows)+unfilteredReaders-1)/unfilteredReaders) {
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
	for _, row := range b.sales.rows {
		b.cache.keep(row.key, row.value)
	}
	b.sales.rows = b.sales.rows[:0]
}
