package ledger_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

type booksThatCountReads struct {
	*ledgertest.Books
	read int
}

func (b *booksThatCountReads) Get(t ledger.Table, key []byte) []byte {
	value := b.Books.Get(t, key)
	b.read += len(value)
	return value
}

func TestASmallEntryReadsLittleOfWhatALongStatementVouchedFor(t *testing.T) {
	const made = certificate.MostVouched
	f := rob(t)
	rich := f.skerry.Member("rich", made)
	for range made {
		rich.Pay(f.cai, 1)
	}
	slowBoat := f.skerry.Load(f.holm, exports)
	var lone [][]byte
	for _, index := range []uint64{0, 255, 256, 257, 511, 512, made - 1} {
		lone = append(lone, f.skerry.Slice(f.holm, exports, index, index+1))
	}
	f.rotate()
	notices := f.skerry.Notices()
	f.holm.Unload(notices)

	books := &booksThatCountReads{Books: f.holm.Books}
	var err error
	if f.holm.Ledger, err = ledger.Open(books, f.Founding, f.holm.ID, books.Balances()); err != nil {
		t.Fatal(err)
	}
	cheaply := func(what string, allowed int, entry func()) {
		books.read = 0
		if entry(); books.read > allowed+16<<10 {
			t.Errorf("%s read %d bytes", what, books.read)
		}
	}
	for _, one := range lone {
		cheaply("a lone certificate", 0, func() { f.takes(f.holm, one, nil) })
	}
	f.has(f.cai, 7)

	f.holm.Unload(slowBoat)
	f.holm.Sail(f.skerry)
	// It must be compared with the one that it replaces, but need not read those roots again.
	cheaply("a statement that vouches for nothing", len(slices.Concat(notices...)), func() { f.holm.Unload(f.skerry.Notices()) })
	f.has(f.cai, made)
}
