package ledger_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// forgetful books drop what only a store would keep, so that what is left to
// measure is the rules.
type forgetful struct {
	*ledgertest.Books
	opening bool
}

func (*forgetful) Post(*ledger.Posting)                     {}
func (*forgetful) PostImports(*ledger.Imports)              {}
func (*forgetful) PutReceipt(*order.Signed, ledger.Receipt) {}

func (f *forgetful) Put(t ledger.Table, key, value []byte) {
	if !f.opening {
		f.Books.Put(t, key, value)
	}
}

func crowd(n *ledgertest.Network, accounts int) *ledger.Ledger {
	books := &forgetful{Books: new(ledgertest.Books)}
	l, _ := ledger.Open(books, n.Founding, 2, nil)
	l.AddEntropy(ledgertest.Entropy(2))
	books.opening = true
	members := make([]order.Member, 1000)
	for i := range members {
		members[i].Key = n.Secret("member").Key()
	}
	for range accounts / len(members) {
		l.Apply(n.Now, n.Ledgers[1].Sign(0, order.Open{Members: members}, n.Regions[2].Registrars[0]))
	}
	books.opening = false
	return l
}

// backlog returns a function that verifies each next slice of a stream.
func backlog(n *ledgertest.Network, accounts int) (next func() *certificate.Slice) {
	source, random := certificatetest.NewSource(n.Network, 1, 2, exports), rand.New(rand.NewPCG(1, 2))
	return func() *certificate.Slice {
		for range certificate.MaxRecords {
			source.Export(certificate.Export{Payee: charter.AccountID(random.IntN(accounts)), Amount: 1_000_000, IDHash: random.Uint32()})
		}
		slice, _ := certificate.Verify(n.Charter, source.Slice(source.Size()-certificate.MaxRecords, source.Size()))
		return slice
	}
}

func TestAnImportAllocatesNothingOfItsOwn(t *testing.T) {
	n := ledgertest.New(2)
	l, next := crowd(n, 1000), backlog(n, 1000)
	cargo := []*certificate.Slice{next(), next(), next()}
	allocations := testing.AllocsPerRun(len(cargo)-1, func() {
		if counts, _ := l.ApplyVerified(n.Now, cargo[0]); counts.Credited != certificate.MaxRecords {
			t.Fatalf("the slice gives %+v", counts)
		}
		cargo = cargo[1:]
	})
	if allocations > certificate.MaxRecords/16 {
		t.Errorf("%v allocations for one slice", allocations)
	}
}

func BenchmarkImport(b *testing.B) {
	n := ledgertest.New(2)
	l, next := crowd(n, 300_000), backlog(n, 300_000)
	for b.Loop() {
		b.StopTimer()
		slice := next()
		b.StartTimer()
		l.ApplyVerified(n.Now, slice)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*certificate.MaxRecords), "ns/import")
}

func BenchmarkPayment(b *testing.B) {
	const accounts = 300_000
	n := ledgertest.New(2)
	l, next := crowd(n, accounts), backlog(n, accounts)
	for range 400 {
		l.ApplyVerified(n.Now, next())
	}
	payments, signer := make([]*order.Signed, 1<<18), order.Signer{Key: n.Secret("member").Key()}
	for i := range payments {
		o := order.Order{Network: n.Charter.Network, Region: 2, Account: 1 + rand.N[charter.AccountID](accounts)}
		o.Body = order.Pay{To: charter.Address{Region: 2, Account: rand.N[charter.AccountID](accounts)}, Amount: 1}
		binary.BigEndian.PutUint64(o.ID[:], uint64(i))
		payments[i], _ = o.With(signer)
	}
	for i := 0; b.Loop(); i++ {
		l.Apply(n.Now, payments[i%len(payments)])
	}
}
