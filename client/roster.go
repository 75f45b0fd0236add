package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	maxNodes = 16
	// quietAfter is how long a node may owe answers, and give none at all,
	// before others are tried. A node that is only loaded keeps answering.
	quietAfter = 150 * time.Millisecond
	// A node is quiet sooner once another has answered outpacedAfter later than it last did.
	// That is less than a region takes to replace a frozen leader, so the first answer
	// under the new one sends the old one's calls elsewhere.
	outpacedAfter = 50 * time.Millisecond
	// A node's window bounds the orders that it owes answers to.
	minWindow, maxWindow = 256, 4096
	// maxReads is as many as a node has a place for. More would slow it, and
	// be answered no sooner than if they waited here.
	maxReads = 256
	// maxRepeats bounds what a node owes that a quiet node owes too. On a full
	// network all fall quiet by turns, and to repeat everything would keep it full.
	// So repeats go at the pace of their answers: at once if only one node is at
	// fault, and in a trickle if the whole region is slow.
	maxRepeats = 64

	probeEvery, probeFor = 100 * time.Millisecond, 2 * time.Second
)

// A nodeSet has a bit for each position in the roster.
type nodeSet uint32

func (s nodeSet) several() bool { return s&(s-1) != 0 }

// A roster chooses among a region's nodes by how they have been answering.
type roster struct {
	all []*node

	mu       sync.Mutex    // guards these and every node's fields
	answered time.Time     // the latest answer from any node
	fastest  time.Duration // the quickest answer so far: nearly all of it is distance
}

type node struct {
	position int
	wires    *wires
	handing  sync.Mutex // held while it is given amendments

	owed, window int
	reads        int       // among the owed
	batched      int       // among the owed
	progress     time.Time // its last answer, or when it last began to owe one
	shunned      bool      // it failed, and only a probe or an answer clears that
	probing      bool
	probed       time.Time
	// A node keeps batches waiting so that it need not keep the rest, which
	// are therefore neither held back by them here nor judged by them.
	delay, batchDelay     delay
	repeats, batchRepeats int // among the owed
}

func (n *node) alone() nodeSet { return 1 << n.position }

// cost steers load to the node that owes least, and away from one that has lately
// been slow. The delay is squared so that a node that stalls is not chosen just
// for owing nothing.
func (n *node) cost(r *request, now time.Time) float64 {
	delay := n.delayOf(r).at(now).Seconds()
	return float64(n.ahead(r)+1) * delay * delay
}

// ahead returns how much of what the node owes a request would wait behind.
func (n *node) ahead(r *request) int {
	if r.isBatch() {
		return n.owed
	}
	return n.owed - n.batched
}

func (n *node) delayOf(r *request) *delay {
	if r.isBatch() {
		return &n.batchDelay
	}
	return &n.delay
}

func (n *node) fullFor(r *request) bool {
	return n.ahead(r) > 0 && n.ahead(r)+r.weight() > n.window || r.method == http.MethodGet && n.reads >= maxReads
}

func (n *node) repeatsLike(r *request) *int {
	if r.isBatch() {
		return &n.batchRepeats
	}
	return &n.repeats
}

func (n *node) takesRepeat(r *request) bool {
	owed := *n.repeatsLike(r)
	return owed == 0 || owed+r.weight() <= maxRepeats
}

func (n *node) owe(chosen choice, times int) {
	r := chosen.request
	if chosen.repeat {
		*n.repeatsLike(r) += times * r.weight()
	}
	if n.owed += times * r.weight(); r.method == http.MethodGet {
		n.reads += times
	} else if r.isBatch() {
		n.batched += times * r.weight()
	}
}

// A choice says what an attempt may settle for.
type choice struct {
	among   nodeSet
	request *request
	repeat  bool // a quiet node may yet answer, so only a well one with room will do
	force   bool // ignore windows
}

// choose returns the healthiest node, and of those the one that costs least, or
// nil if none will do. The caller must report how the attempt ended.
func (r *roster) choose(want choice) *node {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	var best *node
	bestHealth := shunned
	for _, n := range r.shuffled(new([maxNodes]*node)) {
		if want.among&n.alone() == 0 {
			continue
		}
		if n.shunned && !n.probing && now.Sub(n.probed) > probeEvery {
			n.probing = true
			go r.probe(n)
		}
		health := r.health(n, now)
		if !want.force && n.fullFor(want.request) || want.repeat && (health != well || !n.takesRepeat(want.request)) {
			continue
		}
		if best == nil || health < bestHealth || health == bestHealth && n.cost(want.request, now) < best.cost(want.request, now) {
			best, bestHealth = n, health
		}
	}
	if best != nil {
		if best.owed == 0 {
			best.progress = now
		}
		best.owe(want, +1)
	}
	return best
}

// shuffled returns the nodes in the order that settles ties. In a ring, the node after two that are down would win three in five.
func (r *roster) shuffled(room *[maxNodes]*node) []*node {
	nodes := append(room[:0], r.all...)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// report records how an attempt ended.
func (r *roster) report(n *node, chosen choice, took time.Duration, problem *Problem, abandoned bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, sent := time.Now(), chosen.request
	if sent.orders > 0 { // Other requests differ too much to be compared.
		n.delayOf(sent).note(took, now)
	}
	switch {
	case problem == nil || Declined(problem):
		n.progress, n.shunned = now, false
		r.answered = now
		n.window = min(n.window+sent.weight(), maxWindow)
		if r.fastest == 0 || took < r.fastest {
			r.fastest = took
		}
	case problem.Code == CodeDiskFull || problem.Code == CodeOverBudget: // The node is well, and any other would say the same.
		n.progress = now
	case problem.Code == CodeBusy:
		n.progress = now
		if sent.orders > 0 {
			n.window = max(min(n.window, n.owed)*7/8, minWindow)
		}
	case !abandoned || r.health(n, now) == quiet:
		n.shunned = true
	}
	n.owe(chosen, -1)
}

// A health ranks nodes, best first. During an election all are quiet, and the
// one that has already failed is the worst place to wait.
type health int

const (
	well health = iota
	quiet
	shunned
)

func (r *roster) health(n *node, now time.Time) health {
	switch {
	case n.shunned:
		return shunned
	case n.owed > 0 && now.Sub(n.progress) > quietAfter+2*r.fastest:
		return quiet
	case n.owed > n.batched && r.answered.Sub(n.progress) > outpacedAfter+2*r.fastest:
		return quiet
	}
	return well
}

// allQuiet reports whether every node of the set has stopped answering.
func (r *roster) allQuiet(set nodeSet) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, n := range r.all {
		if set&n.alone() != 0 && r.health(n, now) == well {
			return false
		}
	}
	return true
}

// lastTraffic returns when the nodes of a set last sent part of something long. It leaves
// out any that owes more than so many answers, since the bytes may be another caller's.
func (r *roster) lastTraffic(set nodeSet, owed int) (last time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.all {
		if at := n.wires.traffic.last(); set&n.alone() != 0 && n.owed <= owed && at.After(last) {
			last = at
		}
	}
	return last
}

func (r *roster) shun(n *node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n.shunned = true
}

func (r *roster) roundTrip() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fastest
}

// probe asks whether a shunned node is back, so that no payment has to.
func (r *roster) probe(n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), probeFor+2*r.roundTrip())
	defer cancel()
	status, _, _, _, err := n.wires.exchange(n.wires.request(ctx, http.MethodGet, "/readyz", nil))

	r.mu.Lock()
	defer r.mu.Unlock()
	n.probing, n.probed = false, time.Now()
	if err == nil && status == http.StatusOK {
		n.shunned = false
	}
}
