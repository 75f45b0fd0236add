package links

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier"
)

var (
	regions     = flag.Int("regions", 12, "how many regions a nation has")
	capitalBits = flag.Int64("capital-bits", 2_000_000, "its capital's terminal")
	elections   = flag.Int("elections", 2, "how often its capital changes leader in the minute")
)

// A nation has the dishes and the trade of `drill network --regions`.
type nation struct {
	*world
	// upTo has the share of all members who live in each region or an earlier one.
	upTo []float64

	mu      sync.Mutex
	paidAt  map[certificate.Stream][]time.Time
	credits map[certificate.Stream]map[uint64]time.Duration
	calls   []call
	// controls counts the slices of control that each stream has brought.
	controls map[certificate.Stream]int
}

type call struct {
	from, to charter.RegionID
	isAstray bool // It was to a node that did not lead.
}

func isThin(region charter.RegionID) bool { return region%10 == 0 }

func newNation(t *testing.T, dice *rand.Rand, regions int, level charter.Level, loss float64) *nation {
	n := &nation{world: foundWorld(t, dice, regions, level), paidAt: map[certificate.Stream][]time.Time{}, credits: map[certificate.Stream]map[uint64]time.Duration{}, controls: map[certificate.Stream]int{}}
	n.network.dishes, n.edges = map[charter.RegionID]*dish{}, nil
	var rest float64
	for rank, i := range n.islands {
		bits := int64(2_000_000)
		if isThin(i.region.ID) {
			bits = 128_000
		} else if rank == 0 {
			bits = *capitalBits
		}
		i.config, i.imported, i.books = courier.Config{BitsPerSecond: bits}, n.noteCredits, new(sync.Mutex)
		n.network.dishes[i.region.ID] = &dish{loss: loss, up: beam{bitsPerSecond: bits}, down: beam{bitsPerSecond: bits}}
		for _, other := range n.islands[:rank] {
			n.edges = append(n.edges, between(i.region.ID, other.region.ID))
		}
		if rank > 0 {
			rest += math.Pow(float64(rank), -0.8)
		}
		n.upTo = append(n.upTo, rest)
	}
	for rank := range n.upTo {
		n.upTo[rank] = 0.4 + 0.6*n.upTo[rank]/rest
	}
	n.network.dialled = n.noteCall
	n.network.openOnly(n.edges...)
	t.Cleanup(func() {
		for _, i := range n.islands {
			i.switchOff()
		}
		time.Sleep(3 * time.Minute) // For the packets that are in flight.
	})
	for _, i := range n.islands {
		i.switchOn()
	}
	time.Sleep(20 * time.Second) // The standing links come up.
	return n
}

func (n *nation) drawIsland() *island {
	return n.islands[sort.SearchFloat64s(n.upTo, n.dice.Float64())]
}

// trade makes three exports a second for each two regions, which is 300 among 200.
func (n *nation) trade(duration time.Duration) {
	const tick = 100 * time.Millisecond
	for range duration / tick {
		for range len(n.islands) * 3 / 20 {
			from, to := n.drawIsland(), n.drawIsland()
			for to == from {
				to = n.drawIsland()
			}
			n.payOnce(from, to)
		}
		time.Sleep(tick)
	}
}

func (n *nation) noteCredits(slice []byte) {
	header, err := certificate.Peek(slice)
	if err != nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if header.Checkpoint.Stream.Kind == certificate.Controls {
		n.controls[header.Checkpoint.Stream]++
		return
	}
	if n.credits[header.Checkpoint.Stream] == nil {
		n.credits[header.Checkpoint.Stream] = map[uint64]time.Duration{}
	}
	for index := header.Records.First; index < header.Records.End; index++ {
		if _, known := n.credits[header.Checkpoint.Stream][index]; !known {
			n.credits[header.Checkpoint.Stream][index] = time.Since(n.paidAt[header.Checkpoint.Stream][index])
		}
	}
}

// waits returns, in order, how long some streams' exports of a period waited, or have so far.
func (n *nation) waits(from, until time.Time, among func(certificate.Stream) bool) (waits []time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for stream, times := range n.paidAt {
		for index, paid := range times {
			wait, credited := n.credits[stream][uint64(index)]
			if !credited {
				wait = time.Since(paid)
			}
			if among(stream) && !paid.Before(from) && paid.Before(until) {
				waits = append(waits, wait)
			}
		}
	}
	slices.Sort(waits)
	return waits
}

func (n *nation) report(name string, waits []time.Duration) {
	if len(waits) == 0 {
		return
	}
	at := func(percent int) float64 { return waits[(len(waits)-1)*percent/100].Seconds() }
	prompt, _ := slices.BinarySearch(waits, 10*time.Second)
	n.tell("%-8s %5d credits: p50 %4.1f s, p90 %4.1f, p99 %4.1f, worst %4.1f; %d took over 10", name, len(waits), at(50), at(90), at(99), at(100), len(waits)-prompt)
}

func (n *nation) payOnce(from, to *island) {
	from.change(func() {
		stream := n.export(from, to, 1).Stream
		n.mu.Lock()
		defer n.mu.Unlock()
		n.paidAt[stream] = append(n.paidAt[stream], time.Now())
	})
}

func (n *nation) noteCall(from, to charter.RegionID, address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls = append(n.calls, call{from, to, address != linkAddress(to, charter.NodeID(n.islands[to-1].leader.Load()))})
}

// callsDuring returns those that are made while something happens, and for a while after.
func (n *nation) callsDuring(event func(), after time.Duration) []call {
	n.mu.Lock()
	n.calls = nil
	n.mu.Unlock()
	event()
	time.Sleep(after)
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.calls)
}

func (i *island) handOver() { i.leader.Store(i.leader.Load()%charter.RegionSize + 1) }
