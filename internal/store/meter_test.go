package store

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// An entry's cost is the bytes that it reads from the store and writes to it. Any entry may
// cost this much, and each attack says what more it is allowed, and why.
const (
	costPerEntry = 32 << 10
	costPerByte  = 16
	// costPerRow is added for each, so that many tiny reads are not cheap.
	costPerRow = 32
)

// A victim is a real store in a network of 40 regions, which fails its test at any
// entry that costs too much.
type victim struct {
	generation uint32 // that its orders name
	*testing.T
	store   *Store
	network *chartertest.Network
	read    int
	allowed int // beyond an entry's own size
	dearest struct{ cost, size int }
	orders  uint64
	sources map[certificate.Stream]*certificatetest.Source
	seen    *kindsSeen
}

type kindsSeen struct{ orders, controls [256]bool }

const victimsTime = 1_800_000_000_000

type meteredRows struct {
	rows
	read *int
}

func (m meteredRows) get(key, buffer []byte) []byte {
	value := m.rows.get(key, buffer)
	*m.read += costPerRow + max(0, len(value)-len(buffer))
	return value
}

type meteredPages struct {
	pages
	read *int
}

func (m meteredPages) Read(first uint64, buffer []byte) ([]byte, error) {
	read, err := m.pages.Read(first, buffer)
	*m.read += costPerRow + len(read)
	return read, err
}

type meteredBooks struct {
	*books
	read *int
}

func (m meteredBooks) Scan(table ledger.Table, from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		*m.read += costPerRow
		for key, value := range m.books.Scan(table, from, to) {
			*m.read += costPerRow + len(value)
			if !yield(key, value) {
				return
			}
		}
	}
}

// newVictim has two members, with plenty of money.
func newVictim(t *testing.T, level charter.Level, seen *kindsSeen) *victim {
	v := &victim{T: t, network: rehearsal("costs", 40), seen: seen, sources: map[certificate.Stream]*certificatetest.Source{}}
	v.network.Charter.Level = level
	v.store = check(Open(Config{FS: vfs.NewMem(), Dir: "store", Charter: v.network.Charter, Region: home, Memory: Tiny}))
	t.Cleanup(func() {
		v.store.Close()
		t.Logf("the dearest entry had %d bytes, and cost %d", v.dearest.size, v.dearest.cost)
	})
	b := v.store.books
	b.rows = meteredRows{b.rows, &v.read}
	b.pages = meteredPages{b.pages, &v.read}
	b.ledger = check(ledger.Open(meteredBooks{b, &v.read}, v.network.Charter, home, nil))
	v.apply(0, func(l *ledger.Ledger) { l.AddEntropy(ledger.Entropy{}) })

	v.asTrustees(order.Issue{Number: 1, Amount: 1e12})
	v.asRegistrars(order.Open{Members: []order.Member{{Key: keyOf(mallory, 0)}, {Key: keyOf(trudy, 0)}}})
	payroll := order.PayMany{Shares: []order.Share{{To: mallory, Amount: 1e11}, {To: trudy, Amount: 1e11}}}
	v.submit(v.signed(charter.Treasury, payroll, v.network.Regions[home].Treasurer.Key()))
	return v
}

const mallory, trudy charter.AccountID = 1, 2

// allow lets the entries of do cost more.
func (v *victim) allow(more int, do func()) {
	v.allowed += more
	do()
	v.allowed -= more
}

func (v *victim) apply(size int, entry func(*ledger.Ledger)) {
	v.Helper()
	var cost int
	err := v.store.Apply(Position{Index: v.store.Applied().Index + 1}, func(l *ledger.Ledger) {
		v.read = 0
		entry(l)
		l.Flush()
		cost = v.read + v.store.books.batch.Len() + v.store.books.unflushed
	})
	if err != nil {
		v.Fatal(err)
	}
	if limit := costPerEntry + costPerByte*size + v.allowed; cost > limit {
		v.Fatalf("an entry of %d bytes cost %d, and may cost %d", size, cost, limit)
	}
	if cost > v.dearest.cost {
		v.dearest.cost = cost
		v.dearest.size = size
	}
}

func (v *victim) unsigned(account charter.AccountID, body order.Body) order.Order {
	v.orders++
	o := order.Order{Network: v.network.Charter.Network, Region: home, Generation: v.generation, Account: account, Body: body}
	binary.BigEndian.PutUint64(o.ID[:], v.orders)
	return o
}

// signed leaves the signatures blank, since only the trustees' are checked here.
func (v *victim) signed(account charter.AccountID, body order.Body, keys ...charter.Key) *order.Signed {
	var signers []order.Signer
	for _, key := range keys {
		signers = append(signers, order.Signer{Key: key})
	}
	return check(v.unsigned(account, body).With(signers...))
}

// try applies orders as one entry, and returns the last one's answer.
func (v *victim) try(orders ...*order.Signed) (receipt ledger.Receipt, err error) {
	v.Helper()
	size := 0
	for _, signed := range orders {
		size += signed.Size()
		v.seen.orders[signed.Body.Kind()] = true
	}
	v.apply(size, func(l *ledger.Ledger) {
		for _, signed := range orders {
			receipt, _, err = l.Apply(victimsTime, signed)
		}
	})
	return receipt, err
}

func (v *victim) submit(orders ...*order.Signed) ledger.Receipt {
	v.Helper()
	receipt, err := v.try(orders...)
	if err != nil || receipt.Refusal != ledger.Accepted {
		v.Fatalf("an order of kind %s got %v and %v", orders[0].Body.Kind(), receipt.Refusal, err)
	}
	return receipt
}

func (v *victim) as(account charter.AccountID, body order.Body) ledger.Receipt {
	v.Helper()
	return v.submit(v.signed(account, body, keyOf(account, 0)))
}

func (v *victim) byRegistrars(body order.Body) *order.Signed {
	registrars := v.network.Regions[home].Registrars
	return v.signed(charter.Treasury, body, registrars[0].Key(), registrars[1].Key())
}

func (v *victim) asRegistrars(body order.Body) ledger.Receipt {
	v.Helper()
	return v.submit(v.byRegistrars(body))
}

func (v *victim) asTrustees(body order.Body) {
	v.Helper()
	view(v.T, v.store, func(now *View) { body = now.Replacing(body) })
	v.submit(check(v.unsigned(charter.Treasury, body).Sign(v.network.Trustees[:2]...)))
}

// export has mallory pay a region so many times.
func (v *victim) export(to charter.RegionID, count int) {
	v.Helper()
	var orders []*order.Signed
	for range count {
		orders = append(orders, v.signed(mallory, order.Pay{To: charter.Address{Region: to}, Amount: 1}, keyOf(mallory, 0)))
	}
	v.submit(orders...)
}

func (v *victim) source(from charter.RegionID, kind certificate.Kind) *certificatetest.Source {
	stream := certificate.Stream{Source: from, Destination: home, Kind: kind}
	if v.sources[stream] == nil {
		v.sources[stream] = certificatetest.NewSource(v.network, from, home, kind)
	}
	return v.sources[stream]
}

func (v *victim) sendExports(from charter.RegionID, exports ...certificate.Export) ledger.Counts {
	v.Helper()
	source := v.source(from, certificate.Exports)
	source.Export(exports...)
	return v.sendLast(source, len(exports))
}

func (v *victim) sendControls(from charter.RegionID, records ...certificate.Control) ledger.Counts {
	v.Helper()
	source := v.source(from, certificate.Controls)
	source.Control(records...)
	for _, record := range records {
		v.seen.controls[record.AppendLeaf(nil)[0]] = true
	}
	return v.sendLast(source, len(records))
}

func (v *victim) sendLast(source *certificatetest.Source, records int) (total ledger.Counts) {
	v.Helper()
	under := source.Checkpoint(source.Size())
	for want := (certificate.Interval{First: source.Size() - uint64(records), End: source.Size()}); !want.Empty(); {
		raw, end, err := certificate.CutSlice(source, under, want)
		total.Add(v.take(check(raw, err)))
		want.First = end
	}
	return total
}

// take applies a slice unscreened, and cuts it into bites only if the ledger insists.
func (v *victim) take(raw []byte) (counts ledger.Counts) {
	v.Helper()
	var err error
	v.apply(len(raw), func(l *ledger.Ledger) { counts, err = l.ApplySlice(victimsTime, raw) })
	if errors.Is(err, ledger.ErrTooCostly) {
		slice := check(certificate.Verify(v.network.Charter, raw))
		var bites []certificate.Interval
		view(v.T, v.store, func(now *View) { _, bites, err = now.Weigh(slice) })
		if slices.Contains(bites, slice.Records()) {
			v.Fatal("a bite is too costly")
		}
		for _, bite := range bites {
			counts.Add(v.take(check(slice.Cut(bite))))
		}
	}
	if err != nil {
		v.Fatal(err)
	}
	return counts
}

func (v *victim) notice(raw []byte) (err error) {
	v.Helper()
	v.apply(len(raw), func(l *ledger.Ledger) { _, err = l.ApplyNotice(victimsTime, raw) })
	return err
}

// release takes every step that is left.
func (v *victim) release() (total ledger.Counts) {
	v.Helper()
	for v.store.books.ledger.Releasable() {
		v.apply(1, func(l *ledger.Ledger) { total.Add(check(l.Release(victimsTime))) })
	}
	return total
}

// query holds a read by a member to the same bound as an entry.
func (v *victim) query(read func(ledger.View)) {
	v.Helper()
	v.apply(0, func(*ledger.Ledger) { read(ledger.View{Reader: meteredBooks{v.store.books, &v.read}}) })
}

// head is that of the first exports to a region.
func (v *victim) head(to charter.RegionID, size uint64) certificate.Head {
	head := certificate.Head{Size: size}
	view(v.T, v.store, func(now *View) {
		head.Root, _ = now.Root(certificate.Stream{Source: home, Destination: to}, size)
	})
	return head
}
