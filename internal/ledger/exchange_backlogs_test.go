package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// With their memos, each of these slices is more work to open than an entry may do besides.
const (
	backlogSlices, exportsPerSlice = 3, 2048
	backlogExports                 = backlogSlices * exportsPerSlice
	// fullBites is the fewest entries that can answer a request for each export.
	fullBites = backlogExports / certificate.MaxJudged
)

// A pileUp is Skerry's exports to Holm, with a count of the work that they have since made.
type pileUp struct {
	*story
	exports, controls *certificatetest.Source
	sliceBytes        uint64

	entries int
	brought int // archived slices, as exhibits
	counts  ledger.Counts
}

func newPileUp(t *testing.T, level charter.Level) *pileUp {
	founders := chartertest.New("ledger", 2)
	founders.Charter.Level = level
	b := &pileUp{story: tellOf(t, ledgertest.Found(founders))}
	b.exports = certificatetest.NewSource(founders, b.skerry.ID, b.holm.ID, exports)
	b.controls = certificatetest.NewSource(founders, b.skerry.ID, b.holm.ID, control)
	for i := range backlogExports {
		b.exports.Export(certificate.Export{Payer: b.ada.Account, Payee: b.cai.Account, Amount: 2, Memo: fmt.Sprintf("%080d", i)})
	}
	return b
}

// arrive leaves the exports in closed volumes, under a cap unless that is zero.
func (b *pileUp) arrive(limit charter.Amount) {
	b.accepted(b.holm.AsTrustees(order.SetCap{Source: b.skerry.ID, Cap: limit}))
	for first := uint64(0); first < backlogExports; first += exportsPerSlice {
		b.keep(b.exports.Slice(first, first+exportsPerSlice))
	}
}

func (b *pileUp) keep(raw []byte) {
	b.takes(b.holm, raw, nil)
	closeVolume(b.holm)
	if b.sliceBytes == 0 || uint64(len(raw)) < b.sliceBytes {
		b.sliceBytes = uint64(len(raw))
	}
}

// enter sees one entry through, as its proposer would.
func (b *pileUp) enter(at *ledgertest.Region, entry func() (ledger.Counts, error)) error {
	b.entries++
	counts, err := entry()
	if wanted, wants := errors.AsType[*ledger.Wanted](err); wants {
		exhibits := at.View.Exhibits(wanted)
		b.brought += int(exhibits.SliceBytes() / b.sliceBytes)
		at.WithExhibits(exhibits, func() { counts, err = entry() })
	}
	at.Flush()
	b.counts.Add(counts)
	return err
}

func (b *pileUp) requestFor(index int) certificate.CancelRequest {
	return certificate.CancelRequest{Index: uint64(index), Amount: 2, Root: b.exports.HeadAt(uint64(index) + 1).Root}
}

// ask sends a request for each of some exports, and applies them in the bites that Holm cuts.
func (b *pileUp) ask(indexes []int) {
	b.Helper()
	first := b.controls.Size()
	for _, index := range indexes {
		b.controls.Control(b.requestFor(index))
	}
	for ; first < b.controls.Size(); first += exportsPerSlice {
		b.takeInBites(b.holm, b.controls.Slice(first, min(first+exportsPerSlice, b.controls.Size())))
	}
}

func (b *pileUp) takeInBites(at *ledgertest.Region, raw []byte) {
	b.Helper()
	slice, _ := certificate.Verify(b.Charter, raw)
	_, bites, err := at.View.Weigh(slice)
	for i := 0; i < len(bites) && err == nil; i++ {
		bite, _ := slice.Cut(bites[i])
		err = b.enter(at, func() (ledger.Counts, error) { return at.ApplySlice(b.Now, bite) })
	}
	if err != nil {
		b.Fatal(err)
	}
}

func (b *pileUp) raiseCap() {
	b.Helper()
	b.accepted(b.holm.AsTrustees(order.SetCap{Source: b.skerry.ID}))
	for b.holm.Releasable() {
		if err := b.enter(b.holm, func() (ledger.Counts, error) { return b.holm.Release(b.Now) }); err != nil {
			b.Fatal(err)
		}
	}
}

func (b *pileUp) tookAtMost(entries, brought int) {
	b.Helper()
	if b.entries > entries || b.brought > brought {
		b.Errorf("it took %d entries, which brought %d slices; want at most %d and %d", b.entries, b.brought, entries, brought)
	}
}

// every returns the index of one export in each so many.
func every(step int) (indexes []int) {
	for index := 0; index < backlogExports; index += step {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestCancelsOfWaitingExportsOpenEachSliceOnceInWhateverOrder(t *testing.T) {
	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(backlogExports)
	for name, indexes := range map[string][]int{"ascending": every(1), "shuffled": shuffled} {
		t.Run(name, func(t *testing.T) {
			b := newPileUp(t, charter.NewestLevel)
			b.arrive(1)
			b.ask(indexes)
			b.tookAtMost(fullBites+backlogSlices, backlogSlices)
			if waiting := peerOf(b.holm, b.skerry).Waiting; b.counts.Refused != backlogExports || waiting != 0 {
				t.Errorf("%d were refused, and %d wait", b.counts.Refused, waiting)
			}
		})
	}
}

func TestLateCancelsOpenNoSliceThoughAnotherExportWaits(t *testing.T) {
	b := newPileUp(t, charter.NewestLevel)
	b.arrive(2*backlogExports - 2)
	b.ask(rand.New(rand.NewPCG(1, 2)).Perm(backlogExports - 1))
	b.tookAtMost(fullBites, 0)
	b.has(b.cai, 2*backlogExports-2)
}

func TestACancelOfAnotherHistoryIsAForkThoughItsSliceStaysShut(t *testing.T) {
	b := newPileUp(t, charter.NewestLevel)
	b.arrive(1)
	b.ask([]int{0})
	forked := b.requestFor(100)
	forked.Root = b.requestFor(101).Root
	b.controls.Control(forked)
	if _, err := b.holm.ApplySlice(b.Now, b.controls.Slice(1, 2)); !errors.Is(err, ledger.ErrFork) {
		t.Errorf("the request came to %v", err)
	}
	if _, decided := b.holm.View.Verdict(b.skerry.ID, 100); decided {
		t.Error("the export was refused")
	}
}

func TestAnEntryOpensNoSecondSliceBehindALargeOne(t *testing.T) {
	b := newPileUp(t, charter.NewestLevel)
	b.arrive(1)
	b.controls.Control(b.requestFor(1), b.requestFor(2), b.requestFor(exportsPerSlice+1))
	if _, err := b.holm.ApplySlice(b.Now, b.controls.Slice(0, 3)); !errors.Is(err, ledger.ErrTooCostly) {
		t.Errorf("the requests came to %v", err)
	}
}

func TestStrandedExportsAreAnsweredAndSettledHundredsToAnEntry(t *testing.T) {
	b := &pileUp{story: tell(t)}
	rich := b.skerry.Member("rich", backlogExports)
	for i := range backlogExports {
		b.accepted(rich.Order(order.Pay{To: b.cai.Address(), Amount: 1, Memo: fmt.Sprintf("%080d", i)}))
	}
	for first := uint64(0); first < backlogExports; first += exportsPerSlice {
		b.keep(b.skerry.Slice(b.holm, exports, first, first+exportsPerSlice))
	}
	restart := [][]byte{b.NewGeneration(b.holm.ID)}
	b.holm.Unload(restart)
	b.skerry.Unload(restart)

	requests := b.skerry.Load(b.holm, control)
	for _, raw := range requests {
		b.takeInBites(b.holm, raw)
	}
	b.tookAtMost(fullBites+backlogSlices+len(requests), fullBites+backlogSlices+len(requests))

	b.entries, b.brought = 0, 0
	answers := b.holm.Load(b.skerry, control)
	for _, raw := range answers {
		b.takeInBites(b.skerry, raw)
	}
	b.tookAtMost(2*fullBites+len(answers), 0)
	if pending := peerOf(b.skerry, b.holm).PendingCount; pending != 0 {
		t.Errorf("%d are still pending", pending)
	}
	b.has(rich, 0)
	b.has(b.cai, backlogExports)
}

func TestARaisedCapLetsInManyRunsOfASliceAtOnce(t *testing.T) {
	b := newPileUp(t, charter.NewestLevel)
	cancelled := every(10)
	b.ask(cancelled)
	b.arrive(1)
	b.entries = 0
	b.raiseCap()
	b.tookAtMost(2*backlogSlices, 2*backlogSlices)
	b.has(b.cai, charter.Amount(2*(backlogExports-len(cancelled))))
}

func TestAReleaseDropsTheMarksThatCancelsKept(t *testing.T) {
	b := newPileUp(t, charter.NewestLevel)
	b.arrive(1)
	b.ask(every(1000))
	if ledger.MarkRows(b.holm.View) == 0 {
		t.Fatal("no marks are kept")
	}
	b.raiseCap()
	if rows := ledger.MarkRows(b.holm.View); rows != 0 {
		t.Errorf("%d rows of marks are left", rows)
	}
	b.has(b.cai, charter.Amount(2*(backlogExports-len(every(1000)))))
}

// Older nodes apply the same entries, and must make the same of them.
func TestBelowItsGateALargeSliceFillsAnEntry(t *testing.T) {
	b := newPileUp(t, charter.GateSlicesOpenedOnce-1)
	b.arrive(1)
	b.controls.Control(b.requestFor(1), b.requestFor(3))
	both := b.controls.Slice(0, 2)
	if _, err := b.holm.ApplySlice(b.Now, both); !errors.Is(err, ledger.ErrTooCostly) {
		t.Errorf("two requests came to %v", err)
	}
	b.takeInBites(b.holm, both)
	if got := []int{b.entries, b.brought, b.counts.Refused, ledger.MarkRows(b.holm.View)}; !slices.Equal(got, []int{2, 2, 2, 0}) {
		t.Errorf("the entries, slices brought, refusals and rows of marks are %v", got)
	}
}
