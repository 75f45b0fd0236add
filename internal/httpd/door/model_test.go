//go:build !race

package door

import (
	"container/heap"
	"flag"
	"math/rand/v2"
	"slices"
	"time"
)

// The model is five nodes with real Doors, and phones that follow the wallet's rules, on a
// clock of its own. Rates, cores and limits are given at full size, and shrink together.
// It has one goroutine, so the race detector would only make it ten times slower.
var (
	shrink = flag.Int("shrink", 8, "how many times smaller than a full region the model is")
	seed   = flag.Uint64("seed", 1, "the model's seed")
)

const (
	ms    = time.Millisecond
	never = time.Hour
	// oneWay is the time from a phone to a node, and commitTakes from a node's taking an order to its receipt.
	oneWay, commitTakes = 1 * ms, 20 * ms
	// In a flood that is three hops.
	roundHops, hopTakes = 3, 10 * ms
	// An election takes so long, and the roll as long to miss a node.
	electionTakes = 150 * ms
)

type region struct {
	now    time.Duration
	events events
	serial int
	rand   *rand.Rand

	nodes  [5]*node
	phones []*phone
	// absent is what the roll says.
	absent Nodes
	// upkeepPercent of a node goes on heartbeats, the trickle of imports and consensus, whatever its members do.
	upkeepPercent time.Duration
	// ledAt is when the latest election ends.
	ledAt time.Duration
	// resetCost is of a dial that has waited at the door, and quickResetCost of one that is turned away as it comes.
	resetCost, quickResetCost time.Duration
}

func newRegion() *region {
	r := &region{rand: rand.New(rand.NewPCG(*seed, 0))}
	r.resetCost, r.quickResetCost = 35*time.Microsecond, 20*time.Microsecond // With the accept, what a stall's dials took in a drill.
	for i := range r.nodes {
		r.nodes[i] = &node{region: r, bit: 1 << i, door: New[*connection](cores)}
	}
	return r
}

// newFloodedRegion has the costs that a drill's flood adds, with which the model shows the drills' misses at their real size.
func newFloodedRegion() *region {
	r := newRegion()
	r.upkeepPercent = 10
	for _, n := range r.nodes {
		n.collect()
	}
	return r
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(next any) { *e = append(*e, next.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (r *region) at(moment time.Duration, do func()) {
	r.serial++
	heap.Push(&r.events, event{moment, r.serial, do})
}

func (r *region) after(wait time.Duration, do func()) { r.at(r.now+wait, do) }

// run ends when nothing is left to happen.
func (r *region) run() {
	for len(r.events) > 0 && r.events[0].at < never {
		next := r.events[0]
		last := len(r.events) - 1
		r.events[0], r.events = r.events[last], r.events[:last]
		if last > 0 {
			heap.Fix(&r.events, 0)
		}
		r.now = next.at
		next.do()
	}
}

// arrivals calls arrive at random moments, so many times a second.
func (r *region) arrivals(perSecond int, from, until time.Duration, arrive func()) {
	next := from + time.Duration(r.rand.ExpFloat64()*float64(*shrink)*float64(time.Second)/float64(perSecond))
	if next < until {
		r.at(next, func() {
			arrive()
			r.arrivals(perSecond, next, until, arrive)
		})
	}
}

// members pay from addresses of their own. prepare may change each phone before it begins.
func (r *region) members(perSecond int, from, until time.Duration, prepare ...func(*phone)) {
	r.arrivals(perSecond, from, until, func() {
		p := &phone{region: r, host: hostAt(1000 + len(r.phones)), due: r.now, done: never, heardBusy: never}
		r.phones = append(r.phones, p)
		for _, change := range prepare {
			change(p)
		}
		p.scan()
	})
}

// collect stalls a node for its garbage collections, each of which takes a tenth of a second of one core.
func (n *node) collect() {
	for at := time.Duration(n.rand.Int64N(int64(6 * second))); at < 2*time.Minute; at += 6 * second {
		for i := range time.Duration(20) {
			n.pause(at+i*5*ms, at+i*5*ms+2500*time.Microsecond)
		}
	}
}

func (n *node) pause(from, until time.Duration) {
	i, _ := slices.BinarySearchFunc(n.pauses, from, func(s span, at time.Duration) int { return int(s.from - at) })
	n.pauses = slices.Insert(n.pauses, i, span{from, until})
}

// silence stops nodes, as a pause or a cut does, and the first of them led. The roll misses them as late as it may.
func (r *region) silence(from, until time.Duration, nodes ...*node) {
	r.at(from, func() { r.ledAt = from + electionTakes })
	for _, n := range nodes {
		n.pause(from, until)
		if len(nodes) < len(r.nodes) {
			r.at(from+150*ms, func() { r.absent |= n.bit })
			r.at(until+150*ms, func() { r.absent &^= n.bit })
		}
	}
}

// cutPower is a silence from which nodes come back with nothing, so the dials that lay in their kernels are reset.
func (r *region) cutPower(from, until time.Duration, nodes ...*node) {
	for _, n := range nodes {
		r.at(until-ms, func() {
			for _, c := range n.kernel {
				r.after(oneWay, c.refused)
			}
			n.kernel, n.requests, n.door = nil, nil, New[*connection](cores)
		})
	}
	r.silence(from, until, nodes...)
}

// steal takes a fifth of each node's time, in stalls of 10 to 50 ms.
func (r *region) steal(until time.Duration) {
	for _, n := range r.nodes {
		for at := time.Duration(0); at < until; {
			stall := 10*ms + time.Duration(r.rand.Int64N(int64(40*ms)))
			at += time.Duration(r.rand.ExpFloat64() * float64(120*ms))
			n.pause(at, at+stall)
			at += stall
		}
	}
}

// p99 is of the waits of the phones that were due in a span, and that count.
func (r *region) p99(from, until time.Duration, counts ...func(*phone) bool) time.Duration {
	waits := []time.Duration{0}
	for _, p := range r.dueIn(from, until) {
		if len(counts) == 0 || counts[0](p) {
			waits = append(waits, p.wait())
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100].Round(ms)
}

func (r *region) dueIn(from, until time.Duration) []*phone {
	first := func(moment time.Duration) int {
		i, _ := slices.BinarySearchFunc(r.phones, moment, func(p *phone, at time.Duration) int { return int(p.due - at) })
		return i
	}
	return r.phones[first(from):first(until)]
}

// worstWindow is the highest p99 of any ten seconds.
func (r *region) worstWindow() (worst time.Duration) {
	for from := time.Duration(0); from == 0 || from+9*time.Second < r.phones[len(r.phones)-1].due; from += time.Second {
		worst = max(worst, r.p99(from, from+10*time.Second))
	}
	return worst
}

// recovery is the drills' recovery_s: how long after from the last slow tenth of a second ended.
func (r *region) recovery(from time.Duration) (took time.Duration) {
	for at := from; at < r.phones[len(r.phones)-1].due; at += 100 * ms {
		if r.p99(at, at+100*ms) >= tolerable {
			took = at + 100*ms - from
		}
	}
	return took
}

// lastAnswer is when the last of the phones that were due in a span had its receipt.
func (r *region) lastAnswer(from, until time.Duration) (last time.Duration) {
	for _, p := range r.dueIn(from, until) {
		last = max(last, p.done)
	}
	return last.Round(ms)
}

func (r *region) handshakesEach() float64 {
	handshakes := 0
	for _, n := range r.nodes {
		handshakes += n.handshakes
	}
	return float64(handshakes) / float64(len(r.phones))
}
