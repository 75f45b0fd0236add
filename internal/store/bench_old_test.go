package store

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

var (
	oldSales = flag.Int("old-sales", 35_000_000, "rows of past sales in BenchmarkFloodAmongSales")
	pastPath = flag.String("past", "", "a directory in which to keep those between runs")
)

// importsPerPayment is that of the flood drill, if it drains in a minute.
const importsPerPayment = 128

// BenchmarkFloodAmongSales has members pay during a flood, in a store that has the rows of
// many past sales. Those are the only rows that grow with age.
func BenchmarkFloodAmongSales(b *testing.B) {
	file, r := cargo(b), newBench(b)
	defer file.Close()
	r.rememberSales()
	var seeking time.Duration
	r.measure("imports and payments", *imports, func() {
		r.eachSlice(file, func(slice *certificate.Slice) {
			r.apply(func(l *ledger.Ledger) { check(l.ApplyVerified(r.now, slice)) })
			seeking += r.pay(certificate.MaxRecords/importsPerPayment, certificate.MaxRecords/importsPerPayment)
		})
	})
	r.Logf("seeking ids and sales: %v a payment", seeking/time.Duration(*imports/importsPerPayment))
}

// rememberSales writes only their rows, which takes a twentieth of the time that paying would.
func (r *bench) rememberSales() {
	const run = 4096
	dir := r.store.config.Dir
	if *pastPath != "" && durable.Exists(*pastPath) {
		r.store.Close()
		must(exec.Command("sh", "-c", `rm -r "$2" && cp -r "$1" "$2"`, "sh", *pastPath, dir).Run())
		r.restart()
		return
	}
	past := newTrade(3, accounts)
	sale := past.payment(home, "").Order
	for range *oldSales / run {
		r.apply(func(*ledger.Ledger) {
			for range run {
				sale.Account = past.member()
				past.fill(sale.ID[:])
				copy(sale.ID[:], "sale")
				table, key, _ := ledger.SaleRowOf(&sale)
				r.store.books.Replace(table, key, nil, sale.ID[8:])
			}
		})
	}
	r.settle()
	if r.store.Close(); *pastPath != "" {
		must(exec.Command("cp", "-r", dir, filepath.Clean(*pastPath)).Run())
	}
	r.restart()
}
