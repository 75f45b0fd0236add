package ledgertest

import (
	"encoding/gob"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

var toSave = map[string]savedBeginning{}

// ToLevel3 switches the network if it has not, and gives every region every amendment. No other cargo moves.
func (n *Network) ToLevel3() {
	for _, r := range n.Ledgers {
		r.Activate()
	}
	if n.Charter.NetworkLevel() < charter.Level3 {
		n.Switch()
	}
	for _, r := range n.Ledgers {
		for r.Charter().Number < n.Charter.Number {
			must(r.Take(n.Charter.At(r.Charter().Number + 1).Document()))
		}
	}
}

// Save keeps a beginning, once it is at level 3.
func (b Beginning) Save(name string) {
	b.ToLevel3()
	saved := savedBeginning{Founding: b.Founding.Draft(), Now: b.Now, Orders: b.orders, Caps: b.caps, Numbers: b.Numbers}
	for notice := range b.Ledgers[0].View.NoticesOf(ledger.Amendment, 0) {
		saved.Amendments = append(saved.Amendments, slices.Clone(notice.Raw))
	}
	for _, r := range b.Ledgers {
		saved.Regions = append(saved.Regions, r.Books.save())
	}
	for _, backup := range b.Backups {
		saved.Backups = append(saved.Backups, backup.save())
	}
	toSave[name] = saved
}

// Save is for a story that keeps nothing else.
func (n *Network) Save(name string, numbers ...int64) {
	Beginning{Network: n, Numbers: numbers}.Save(name)
}

// Annotate keeps a beginning that another package saved, with other numbers.
func Annotate(name string, numbers []int64) {
	saved := savedBeginnings()[name]
	saved.Numbers = numbers
	toSave[name] = saved
}

func (b *Books) save() savedBooks {
	saved := savedBooks{Kept: slices.Clone(b.Kept), Closed: b.closed}
	for _, r := range b.rows {
		saved.Rows = append(saved.Rows, [2]string{r.key, r.value})
	}
	for _, event := range b.Events {
		kept := savedEvent{Posting: event.Posting, Receipt: event.Receipt}
		if event.Order != nil {
			kept.Order = event.Order.Bytes()
		}
		saved.Events = append(saved.Events, kept)
	}
	if saved.open().Digest() != b.Digest() {
		panic("the saved books differ")
	}
	return saved
}

// WriteSaved writes all that has been kept.
func WriteSaved() {
	must(0, os.MkdirAll("testdata", 0o755))
	file := must(os.Create(savedFile))
	packed := must(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
	must(0, gob.NewEncoder(packed).Encode(toSave))
	must(0, packed.Close())
	must(0, file.Close())
}
