//go:build !race

package door

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// Processor time, which adds up to the 1.1 ms that a payment takes in the drills. Every node applies each order.
const (
	acceptCost, closeCost = 10 * time.Microsecond, 10 * time.Microsecond
	handshakeCost         = 500 * time.Microsecond
	scanCost, orderCost   = 150 * time.Microsecond, 230 * time.Microsecond
	applyCost             = 40 * time.Microsecond
	cores                 = 2
	// peak is the payments a second that fill five nodes.
	peak = int(5 * cores * time.Second / (acceptCost + closeCost + handshakeCost + scanCost + orderCost + 5*applyCost))
)

const (
	// files is a node's limit on connections, less those of its tills.
	files       = 16384 - 1200
	acceptQueue = 65536
	// A beat has so many handshakes at most, and stops at the smaller number once no fresh dial waits.
	handshakesInABeat, idleHandshakesInABeat = 16, 4
	// The loop has one core, and leaves a third of its work, the closing, to another.
	acceptingInABeat = handshakesInABeat * handshakeCost * 3 / 2
)

type span struct{ from, until time.Duration }

// A connection tells its client when it has been greeted, or has been closed before that.
type connection struct {
	node             *node
	host             fair.Host
	tried            Nodes
	came             time.Duration
	greeted, refused func()
	// kept is set while a member who has scanned may yet pay over it.
	kept bool
}

type request struct {
	isOrder bool
	answer  func()
}

// A node is an event loop. In each beat it accepts what has come, answers requests, and then greets a few dials.
type node struct {
	*region
	bit    Nodes
	door   *Door[*connection]
	pauses []span // in order

	kernel   []*connection
	requests []request
	owed     time.Duration
	running  bool
	// thinking are the connections that have been kept, oldest first, and kept counts those that still are.
	// Any other that has been greeted is closed first when room is short, so it counts for nothing.
	thinking []*connection
	kept     int

	dials, handshakes, asked int
	// worked is the processor time of the beats that have ended.
	worked time.Duration
}

func (n *node) dial(c *connection) {
	if len(n.kernel) >= acceptQueue / *shrink {
		n.after(time.Second, func() { n.dial(c) }) // The phone's kernel sends it again.
		return
	}
	c.node, c.came = n, n.now
	n.kernel = append(n.kernel, c)
	n.wake()
}

func (n *node) ask(r request) {
	n.requests = append(n.requests, r)
	n.asked++
	n.wake()
}

func (n *node) wake() {
	if !n.running {
		n.running = true
		n.at(n.finish(0), n.beat)
	}
}

// finish returns when work that is begun now will be done.
func (n *node) finish(work time.Duration) time.Duration {
	for len(n.pauses) > 0 && n.pauses[0].until <= n.now {
		n.pauses = n.pauses[1:]
	}
	at, left := n.now, work*time.Duration(*shrink)/cores*100/(100-n.upkeepPercent)
	for _, pause := range n.pauses {
		if pause.from > at+left {
			break
		}
		left -= max(0, pause.from-at)
		at = max(at, pause.until)
	}
	return at + left
}

func (n *node) beat() {
	n.door.SetAbsent(n.absent&^n.bit, n.now)
	n.door.Look(func() time.Duration { return n.worked + n.now*cores*n.upkeepPercent/100 }, n.now)
	var done []func()
	n.accept()
	for _, r := range n.requests {
		done = append(done, r.answer)
		if n.owed += scanCost; r.isOrder {
			n.owed += orderCost - scanCost
		}
	}
	n.requests = nil
	most := handshakesInABeat / *shrink
	if len(n.kernel) > 0 { // The loop is behind, and has a core to itself.
		most /= cores
	}
	for i := 0; i < max(1, idleHandshakesInABeat / *shrink) || i < most && n.door.Fresh() > 0; i++ {
		if c, _, ok := n.door.Next(n.now); ok {
			done = append(done, c.greeted)
			n.owed += handshakeCost + closeCost
			n.handshakes++
			n.door.pace.handshake = handshakeCost * time.Duration(*shrink) // Each stands for so many.
		}
	}
	if n.owed == 0 && n.door.Len() > 0 { // They wait for the door's pace.
		n.after(LookEvery, n.wake)
	}
	if n.running = n.owed > 0; n.running {
		owed := n.owed
		n.at(n.finish(n.owed), func() {
			n.worked += owed * time.Duration(*shrink)
			for _, tell := range done {
				n.after(oneWay, tell)
			}
			n.beat()
		})
	}
	n.owed = 0
}

func (n *node) accept() {
	for until := n.owed + acceptingInABeat/time.Duration(*shrink); len(n.kernel) > 0 && n.owed < until; {
		c := n.kernel[0]
		n.kernel = n.kernel[1:]
		n.owed += acceptCost
		n.dials++
		if n.door.TurnsAway(c.tried, n.now-c.came, n.now) {
			n.owed += n.quickResetCost
			n.after(oneWay, c.refused)
			continue
		}
		n.door.Add(c, c.host, c.tried, c.came, n.now)
		for limit := files / *shrink; n.door.Len()+n.kept > limit; {
			if n.door.Len() > limit/8 {
				evicted, _ := n.door.Evict()
				n.refuse(evicted)
			} else {
				n.release(n.thinking[0])
				n.thinking = n.thinking[1:]
			}
		}
	}
	for c, ok := n.door.Expired(n.now); ok; c, ok = n.door.Expired(n.now) {
		n.refuse(c)
	}
}

func (n *node) refuse(c *connection) {
	n.owed += n.resetCost
	n.after(oneWay, c.refused)
}

func (n *node) keep(c *connection) {
	c.kept = true
	n.kept++
	n.thinking = append(n.thinking, c)
}

func (n *node) release(c *connection) {
	if c.kept {
		c.kept = false
		n.kept--
	}
}

// replicate calls done once an order has been to a leader and a majority and back. In a flood, each hop waits for nodes that are stalled.
func (r *region) replicate(hops int, done func()) {
	if hops == 0 || r.upkeepPercent == 0 {
		r.after(commitTakes*time.Duration(min(hops, 1)), done)
		return
	}
	var running []time.Duration
	for _, n := range r.nodes {
		running = append(running, n.finish(0))
	}
	slices.Sort(running)
	r.at(max(running[len(running)/2], r.ledAt)+hopTakes, func() { r.replicate(hops-1, done) })
}

// commit charges every node that serves for applying an order.
func (r *region) commit() {
	for _, n := range r.nodes {
		if r.absent&n.bit == 0 {
			n.owed += applyCost
		}
	}
}
