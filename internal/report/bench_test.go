package report_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/report"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// The first run makes the backup, so take the peak memory from a second:
//
//	go test -c ./internal/report && /usr/bin/time -v ./report.test -test.run - -test.bench . -test.benchtime 1x -keep DIR
var (
	accounts = flag.Int("accounts", 300_000, "members in BenchmarkAYear")
	payments = flag.Int("payments", 3_000_000, "payments in BenchmarkAYear")
	postings = flag.Bool("postings", false, "also write every posting")
	keep     = flag.String("keep", "", "a directory in which to keep its backup and its reports")
)

func BenchmarkAYear(b *testing.B) {
	network, dir := chartertest.New("report", 4), *keep
	network.Charter.NumberedInOrder = charter.MaxAccounts
	if dir == "" {
		dir = b.TempDir()
	}
	path := filepath.Join(dir, "backup")
	if _, err := os.Stat(path); err != nil {
		backUpAYear(network, b.TempDir(), path)
	}
	for b.Loop() {
		file := must(os.Open(path))
		request := report.Request{Zone: time.UTC, DormantDays: 90}
		if *postings {
			request.Postings = io.Discard
		}
		must(audit.ReadBackup(network.Charter, bufio.NewReaderSize(file, 1<<20), b.TempDir(), func(books *store.View, _ []uint64) error {
			made := must(report.Read(b.Context(), network.Charter, books, start+366*day, request))
			if len(made.Audit.Findings) > 0 || made.Region.Closing() != made.Audit.Balances {
				b.Errorf("the report has %d, and the audit %+v", made.Region.Closing(), made.Audit)
			}
			b.Logf("%d accounts, %d orders, %d lines", made.Audit.Accounts, made.Audit.Orders, made.Audit.Postings)
			return made.Write(dir)
		}))
		file.Close()
	}
}

// A year is the making of a region's history, in which a few accounts are far busier than the rest.
type year struct {
	*rand.Rand
	network *chartertest.Network
	store   *store.Store
	secrets []*charter.Secret // by account
	sources []*certificatetest.Source
	now     charter.Time
}

func newYear(network *chartertest.Network, dir string) *year {
	y := &year{Rand: rand.New(rand.NewPCG(1, 1)), network: network, now: start}
	y.store = must(store.Open(store.Config{FS: vfs.Default, Dir: dir, Charter: network.Charter, Region: 1}))
	y.openAccounts()
	for _, peer := range network.Charter.Regions[1:] {
		y.sources = append(y.sources, certificatetest.NewSource(network, peer.ID, 1, certificate.Exports))
	}
	return y
}

func (y *year) trade(count int) {
	for range count / 1000 {
		y.now += 365 * day / charter.Time(*payments/1000)
		y.pay(950)
		y.importFrom(y.sources[y.IntN(1+y.IntN(len(y.sources)))], 50)
	}
}

func backUpAYear(network *chartertest.Network, dir, path string) {
	y := newYear(network, dir)
	defer y.store.Close()
	y.trade(*payments)
	snapshot, file := must(y.store.Snapshot()), must(os.Create(path))
	defer snapshot.Close()
	defer file.Close()
	must(snapshot.WriteTo(file))
}

func (y *year) apply(entry func(*ledger.Ledger)) {
	number, bytes := y.store.OpenVolumeBytes()
	must(0, y.store.Apply(store.Position{Index: y.store.Applied().Index + 1}, func(l *ledger.Ledger) {
		if bytes >= store.VolumeBytes {
			l.CloseVolume(number)
		}
		entry(l)
	}))
}

func (y *year) submit(orders ...*order.Signed) {
	y.apply(func(l *ledger.Ledger) {
		for _, signed := range orders {
			l.Apply(y.now, signed)
		}
	})
}

func (y *year) draft(account charter.AccountID, body order.Body) order.Order {
	return order.Order{Network: y.network.Charter.Network, Region: 1, Account: account, ID: order.NewID(), Body: body}
}

func (y *year) openAccounts() {
	const funds = 1000_00
	officers := y.network.Regions[1]
	y.secrets = []*charter.Secret{officers.Treasurer}
	y.apply(func(l *ledger.Ledger) { l.AddEntropy(ledger.Entropy{}) })
	y.submit(must(y.draft(charter.Treasury, order.Issue{Number: 1, Amount: funds * charter.Amount(*accounts)}).Sign(y.network.Trustees[:2]...)))
	for len(y.secrets) <= *accounts {
		var open order.Open
		var fund order.PayMany
		for len(y.secrets) <= *accounts && len(open.Members) < order.MaxList {
			name := fmt.Sprint("Member ", len(y.secrets))
			secret := y.network.Secret(name)
			open.Members = append(open.Members, order.Member{Key: secret.Key(), Name: name})
			fund.Shares = append(fund.Shares, order.Share{To: charter.AccountID(len(y.secrets)), Amount: funds})
			y.secrets = append(y.secrets, secret)
		}
		y.submit(must(y.draft(charter.Treasury, open).Sign(officers.Registrars[0])), must(y.draft(charter.Treasury, fund).Sign(officers.Treasurer)))
	}
}

func (y *year) amount() charter.Amount { return 1 + charter.Amount(math.Exp(7+y.NormFloat64())) }

// payee is now and then the treasury.
func (y *year) payee() charter.AccountID {
	return charter.AccountID(math.Pow(float64(*accounts), y.Float64())) - 1
}

// pay sends one payment in twenty abroad, where it stays pending.
func (y *year) pay(count int) {
	orders := make([]*order.Signed, count)
	var signing sync.WaitGroup
	for i := range orders {
		to := charter.Address{Region: 1, Account: y.payee()}
		if y.IntN(20) == 0 {
			to.Region = charter.RegionID(2 + y.IntN(3))
		}
		draft := y.draft(charter.AccountID(1+y.IntN(*accounts)), order.Pay{To: to, Amount: y.amount(), Memo: "groceries"})
		signing.Go(func() { orders[i] = must(draft.Sign(y.secrets[draft.Account])) })
	}
	signing.Wait()
	y.submit(orders...)
}

func (y *year) importFrom(source *certificatetest.Source, count int) {
	first := source.Size()
	for range count {
		source.Export(certificate.Export{Payer: 1, Payee: y.payee(), Amount: y.amount(), Made: y.now})
	}
	slice := source.Slice(first, source.Size())
	y.apply(func(l *ledger.Ledger) { must(l.ApplySlice(y.now, slice)) })
}
