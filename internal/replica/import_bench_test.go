//go:build unix

package replica

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var benchImports = flag.Int("imports", 10_000_000, "certificates in BenchmarkImport")

const (
	benchAccounts  = 300_000
	slicesPerEntry = 3
)

// BenchmarkImport is one node's share of the flood drill, with no log and no network: it screens,
// verifies and applies a backlog on the real disk. It gives the processor's time in all,
// compactions included, and the time that passes in each step.
//
//	taskset -c 0,1 go test ./internal/replica -run - -bench Import -benchtime 1x
func BenchmarkImport(b *testing.B) {
	h := newHarbour(b)
	cancels, exports := h.backlog(*benchImports)
	h.take(cancels)
	b.ReportMetric(float64(h.spent["apply"])/float64(h.controls), "ns/cancel")
	h.spent, h.applies = map[string]time.Duration{}, nil
	before := processorTime()
	h.take(exports)
	h.check(h.Store.Flush())
	h.spent["processor"] = processorTime() - before
	for name, spent := range h.spent {
		b.ReportMetric(float64(spent)/float64(*benchImports), name+"-ns/cert")
	}
	slices.Sort(h.applies)
	slices.Sort(h.closes)
	b.ReportMetric(h.applies[len(h.applies)/2].Seconds()*1e3, "entry-ms")
	if len(h.closes) > 0 {
		b.ReportMetric(h.closes[len(h.closes)/2].Seconds()*1e3, "close-ms")
	}
	b.ReportMetric(0, "ns/op")
}

// A harbour is a replica whose members joined one by one, and so have scattered numbers.
type harbour struct {
	*testing.B
	*Replica
	random  *rand.Rand
	members []charter.AccountID
	now     charter.Time
	spent   map[string]time.Duration
	applies []time.Duration
	closes  []time.Duration
	// controls counts the control records applied.
	controls int
}

func newHarbour(b *testing.B) *harbour {
	h := &harbour{B: b, random: rand.New(rand.NewPCG(1, 2)), now: 1_800_000_000_000, spent: map[string]time.Duration{}}
	books, err := store.Open(store.Config{Dir: b.TempDir(), Charter: fuzzed.Charter, Region: 1})
	h.check(err)
	b.Cleanup(func() { books.Close() })
	h.Replica, _ = New(books, 1, fuzzed.Regions[1].Nodes[1])
	for len(h.members) < benchAccounts {
		h.check(books.Apply(store.Position{Index: books.Applied().Index + 1}, func(l *ledger.Ledger) {
			l.AddEntropy(ledger.Entropy{})
			for range 1000 {
				h.admit(l)
			}
		}))
	}
	return h
}

func (h *harbour) check(err error) {
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harbour) admit(l *ledger.Ledger) {
	var member order.Member
	binary.BigEndian.PutUint32(member.Key[:], uint32(1+len(h.members)))
	opening := order.Order{Network: fuzzed.Charter.Network, Region: 1, ID: order.ID(member.Key[:]), Body: order.Open{Members: []order.Member{member}}}
	signed, err := opening.With(order.Signer{Key: fuzzed.Regions[1].Registrars[0].Key()})
	h.check(err)
	receipt, _, err := l.Apply(h.now, signed)
	if h.check(err); receipt.Number < charter.FirstDrawn {
		h.Fatalf("an account was not drawn: %+v", receipt)
	}
	h.members = append(h.members, charter.AccountID(receipt.Number))
}

// backlog returns slices like the drill's, in no order: half have memos, and one in a hundred is refused.
func (h *harbour) backlog(count int) (cancels, exports [][]byte) {
	paying := certificatetest.NewSource(fuzzed, 2, 1, certificate.Exports)
	cancelling := certificatetest.NewSource(fuzzed, 2, 1, certificate.Controls)
	popular := rand.NewZipf(h.random, 1.1, 1, benchAccounts-1)
	for i := range count {
		export := certificate.Export{
			Payer: charter.FirstDrawn + charter.AccountID(h.random.IntN(45_000))*14_000, Payee: h.members[popular.Uint64()*7919%benchAccounts],
			Amount: 1 + charter.Amount(2500*h.random.ExpFloat64()), Made: h.now + charter.Time(i)*1000, IDHash: h.random.Uint32() | 1,
		}
		if h.random.IntN(2) == 0 {
			export.Memo = fmt.Sprintf("%s #%08x", []string{"Wool", "Two coffees", "Groceries", "Fish and chips"}[h.random.IntN(4)], h.random.Uint32())
		}
		luck := h.random.IntN(400)
		if luck == 0 {
			export.Payee = charter.FirstDrawn - 1
		} else if luck == 1 {
			export.DeliverBy = 1
		}
		if paying.Export(export); luck == 2 || luck == 3 {
			cancelling.Control(certificate.CancelRequest{Index: uint64(i), Amount: export.Amount, Root: paying.Head().Root})
		}
	}
	return h.cut(cancelling), h.cut(paying)
}

func (h *harbour) cut(source *certificatetest.Source) (raws [][]byte) {
	checkpoint := source.Checkpoint(source.Size())
	for first := uint64(0); first < source.Size(); first += certificate.MaxRecords {
		raws = append(raws, source.SliceUnder(checkpoint, first, min(first+certificate.MaxRecords, source.Size())))
	}
	h.random.Shuffle(len(raws), func(i, j int) { raws[i], raws[j] = raws[j], raws[i] })
	return raws
}

// take screens one entry's slices in five, and every slice of control records, which must be cut.
func (h *harbour) take(raws [][]byte) {
	entries := 0
	for some := range slices.Chunk(raws, slicesPerEntry) {
		header, _ := certificate.Peek(some[0])
		if entries++; entries%charter.RegionSize == 0 || header.Checkpoint.Stream.Kind == certificate.Controls {
			h.timed("screen", func() { some = h.screen(some) })
		}
		h.applies = append(h.applies, h.apply(ProposeSlices(some...)))
		if number, bytes := h.Store.OpenVolumeBytes(); bytes >= store.VolumeBytes {
			h.closes = append(h.closes, h.apply(ProposeCloseVolume(number)))
		}
	}
}

func (h *harbour) screen(raws [][]byte) (passed [][]byte) {
	for _, raw := range raws {
		parts, _, err := h.Screen(raw)
		h.check(err)
		for _, part := range parts {
			passed = append(passed, part.Raw)
		}
	}
	return passed
}

// apply returns for how long a payment would have waited.
func (h *harbour) apply(proposal []byte) time.Duration {
	h.now += 10
	entry := consensus.Entry{Index: h.Store.Applied().Index + 1, Time: int64(h.now), Proposals: [][]byte{proposal}}
	h.timed("verify", func() { entry.Prepared = []any{h.Prepare(proposal)} })
	start := time.Now()
	results, err := h.Apply(consensus.Run{Entries: []consensus.Entry{entry}, Index: entry.Index})
	h.check(err)
	imported, _ := results[0].([]Imported)
	for _, slice := range imported {
		h.check(slice.Err)
		h.controls += slice.Counts.Control
	}
	took := time.Since(start)
	h.spent["apply"] += took
	return took
}

func (h *harbour) timed(name string, work func()) {
	start := time.Now()
	work()
	h.spent[name] += time.Since(start)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
