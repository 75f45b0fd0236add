package links

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	funds = 1_000_000
	// hop is every courier's relay_after. Idle couriers cost time too, so it is far under the default.
	hop = 30 * time.Second
)

// A world is one story's islands. Only the story's goroutine calls its methods.
type world struct {
	t       *testing.T
	dice    *rand.Rand
	began   time.Time
	network *network
	islands []*island
	// edges are the links that come back when the faults end.
	edges []edge

	books      sync.Mutex // guards every ledger
	ledgers    *ledgertest.Network
	amendments [][]byte

	balances  map[*island]charter.Amount // as they must end
	cancelled []cargo.Span
}

// newWorld lays its islands out in a chain, with every link closed.
func newWorld(t *testing.T, dice *rand.Rand, regions int, level charter.Level, bitsPerSecond int64) *world {
	w := foundWorld(t, dice, regions, level)
	for _, i := range w.islands {
		i.config = courier.Config{RelayAfter: hop, BitsPerSecond: bitsPerSecond}
		i.switchOn()
	}
	w.tell("%d regions at level %d, with %d bit/s", regions, level, bitsPerSecond)
	return w
}

// foundWorld switches no island on.
func foundWorld(t *testing.T, dice *rand.Rand, regions int, level charter.Level) *world {
	founders := chartertest.New("links", regions)
	founders.Charter.Level, founders.Charter.NumberedInOrder = level, charter.MaxAccounts
	for _, region := range founders.Charter.Regions {
		for at, node := range region.Nodes {
			region.Nodes[at].Link = linkAddress(region.ID, node.ID)
		}
	}
	w := &world{
		t: t, dice: dice, began: time.Now(),
		network: newNetwork(), ledgers: ledgertest.Found(founders), balances: map[*island]charter.Amount{},
	}
	for _, region := range w.ledgers.Ledgers {
		i := &island{world: w, books: &w.books, region: region, dir: t.TempDir(), couriers: map[charter.NodeID]*courier.Courier{}, changed: make(chan struct{})}
		i.change(func() { i.member = region.Member("member", funds) })
		w.islands, w.balances[i] = append(w.islands, i), funds
		if region.ID > 1 {
			w.edges = append(w.edges, edge{region.ID - 1, region.ID})
		}
		t.Cleanup(i.switchOff)
	}
	return w
}

func (w *world) tell(format string, values ...any) {
	w.t.Helper()
	w.t.Log(time.Now().Format(time.TimeOnly), fmt.Sprintf(format, values...))
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func pick[Choice any](w *world, among ...Choice) Choice { return among[w.dice.IntN(len(among))] }

func (w *world) twoIslands() (a, b *island) {
	order := w.dice.Perm(len(w.islands))
	return w.islands[order[0]], w.islands[order[1]]
}

func (w *world) accepted(receipt ledger.Receipt) {
	w.t.Helper()
	if receipt.Refusal != ledger.Accepted {
		w.t.Fatalf("an order was refused: %v", receipt.Refusal)
	}
}

// export makes payments of one unit, whose memos do not compress. It is called within a change.
func (w *world) export(from, to *island, count uint64) cargo.Span {
	stream := from.region.Stream(to.region.ID, certificate.Exports)
	first := from.region.Size(stream)
	for range count {
		memo := fmt.Sprintf("%x%x", w.dice.Uint64(), w.dice.Uint64())
		w.accepted(from.member.Order(order.Pay{To: to.member.Address(), Amount: 1, Memo: memo}))
	}
	return cargo.Span{Stream: stream, Records: certificate.Interval{First: first, End: first + count}}
}

// cancel takes the newest first, which puts an export as far ahead of its cancel as can be. It is called within a change.
func (w *world) cancel(from *island, exports cargo.Span) {
	for index := exports.Records.End; index > exports.Records.First; index-- {
		w.accepted(from.member.Order(order.Cancel{Destination: exports.Stream.Destination, Index: index - 1}))
	}
	w.cancelled = append(w.cancelled, exports)
}

func (w *world) pay(from, to *island, count uint64) {
	w.tell("%d pays %d, %d times", from.region.ID, to.region.ID, count)
	from.change(func() { w.export(from, to, count) })
	w.balances[from] -= charter.Amount(count)
	w.balances[to] += charter.Amount(count)
}

func (w *world) payAndCancel(from, to *island, count uint64) {
	w.tell("%d pays %d and cancels, %d times", from.region.ID, to.region.ID, count)
	from.change(func() { w.cancel(from, w.export(from, to, count)) })
}

// open has only these links open, and lets time pass.
func (w *world) open(duration time.Duration, edges ...edge) {
	w.network.openOnly(edges...)
	time.Sleep(duration)
}

func (w *world) load(from *island, except ...cargo.Span) []byte {
	var hold bytes.Buffer
	w.check(from.couriers[from.anyNode()].Load(w.t.Context(), &hold, cargo.Wanted{Except: except}))
	return hold.Bytes()
}

func (w *world) unload(hold []byte, at *island) {
	_, err := at.couriers[at.anyNode()].Unload(w.t.Context(), bytes.NewReader(hold))
	w.check(err)
}

func (w *world) unsettled() (spans []cargo.Span) {
	w.books.Lock()
	defer w.books.Unlock()
	for _, i := range w.islands {
		spans = slices.Concat(spans, courier.Unsettled(i.region.View, i.region.Charter(), i.region.ID))
	}
	return spans
}

// settle repeats a round of windows until nothing is left to carry, and then judges the books.
func (w *world) settle(round func()) {
	// That is many times the longest rest of a stream, and the longest wait for a detour.
	const patience = 6 * time.Hour
	for _, i := range w.islands {
		i.cramped.Store(false)
	}
	for began := time.Now(); len(w.unsettled()) > 0; round() {
		if time.Since(began) > patience {
			w.t.Fatalf("%v after the last fault, these have not settled: %v", patience, w.unsettled())
		}
	}
	w.tell("all has settled")
	w.judge()
}

func (w *world) judge() {
	w.books.Lock()
	defer w.books.Unlock()
	for _, span := range w.cancelled {
		source, paid := w.islands[span.Stream.Source-1].region.View, 0
		for index := span.Records.First; index < span.Records.End; index++ {
			if export, _ := source.Export(span.Stream.Destination, index); export.State != ledger.Refunded {
				paid++
			}
		}
		if paid > 0 {
			w.t.Errorf("%v were all cancelled in time, and %d did not come back", span, paid)
		}
	}
	for i, want := range w.balances {
		if got := i.member.Balance(); got != want {
			w.t.Errorf("the member of region %d has %d, want %d", i.region.ID, got, want)
		}
	}
}

// received counts the exports that have come from one island to another.
func (w *world) received(from, to *island) uint64 {
	w.books.Lock()
	defer w.books.Unlock()
	indexes := to.region.View.Received(from.region.Stream(to.region.ID, certificate.Exports))
	return indexes.Count()
}
