package audit_test

import (
	"encoding/binary"
	"flag"
	"iter"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var benchSales = flag.Int("sales", 100_000, "how many sales BenchmarkDeepAuditOfSales audits")

// weighedBooks note the live heap each time that their history has been read.
type weighedBooks struct {
	audit.Books
	most *int64
}

func (w weighedBooks) History() iter.Seq[ledger.Event] {
	return func(yield func(ledger.Event) bool) {
		w.Books.History()(yield)
		*w.most = max(*w.most, int64(liveHeap()))
	}
}

func BenchmarkDeepAuditOfSales(b *testing.B) {
	network := ledgertest.New(1)
	region := network.Ledgers[0]
	buyer, trader := region.Member("ada", charter.Amount(*benchSales)), region.Member("cai", 0)
	kept, err := store.Open(store.Config{FS: vfs.Default, Dir: b.TempDir(), Charter: network.Founding, Region: region.ID})
	if err != nil {
		b.Fatal(err)
	}
	defer kept.Close()
	at := store.Position{Index: 1}
	if err := kept.Apply(at, func(l *ledger.Ledger) { l.AddEntropy(ledgertest.Entropy(region.ID)) }); err != nil {
		b.Fatal(err)
	}
	apply := func(signed *order.Signed) {
		at.Index++
		var rejected error
		if err := kept.Apply(at, func(l *ledger.Ledger) { _, _, rejected = l.Apply(network.Now, signed) }); err != nil || rejected != nil {
			b.Fatal(err, rejected)
		}
	}
	for event := range region.Books.History() {
		if event.Order != nil {
			apply(event.Order)
		}
	}
	for sale := range uint64(*benchSales) {
		payment := order.Order{Network: network.Charter.Network, Region: region.ID, Account: buyer.Account, Body: order.Pay{To: trader.Address(), Amount: 1}}
		binary.BigEndian.PutUint64(payment.ID[copy(payment.ID[:], "sale"):], (sale+1)*0x9e3779b97f4a7c15) // Tills draw theirs at random.
		signed, _ := payment.Sign(buyer.Secret)
		apply(signed)
	}

	before := int64(liveHeap())
	most := before
	for b.Loop() {
		err := kept.View(func(view *store.View) error {
			report, err := audit.Deep(b.Context(), network.Founding, weighedBooks{view, &most})
			if len(report.Findings) > 0 || view.Balance(trader.Account) != charter.Amount(*benchSales) {
				b.Fatalf("the trader has %d, and the report is %+v", view.Balance(trader.Account), report)
			}
			return err
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(most-before)/float64(*benchSales), "heap-B/sale")
}
