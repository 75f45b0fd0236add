// Package door decides which new connection has its handshake next, which is held, and
// which is closed. It has no socket, lock or clock, so a model can run it as it is.
//
// A phone that waits dials other nodes, and a browser never cancels a dial. So a node that
// is slow for a moment is sent several handshakes for each one that is wanted, and they
// would keep it slow. A dial therefore says, before its handshake, which nodes its request
// has tried. It is needed if all of those are absent, and otherwise spare. So each request
// has one needed dial: its first to a node that serves.
//
// A phone cannot name the node to which the region's own hostname led, so while any node is
// absent, that one is taken to be. A dial at that hostname which has waited until its phone hedges
// is then overtaken, and only the hedge is needed. So a slow node passes its phones to the others.
//
// Dials wait in four lines, and each line has the time that those before it leave. All but the
// first stop while handshakes have nearly half of the cores, since the orders that they bring will need the rest.
//
//   - Fresh: needed, and new.
//   - Late: needed, but left by a stall or a crush. They delay nobody who came after that.
//   - Spare: new, and most likely for a request that another node is answering.
//   - Held: overtaken, or spare and no longer new. A reset would only bring another dial, and
//     the roll may yet make this one needed.
//
// A node is crushed once fresh dials grow late. It then puts first the dials that it can greet before
// their phones hedge, and resets spare ones as they come, which has their phones stand back.
//
// In a line, hosts take turns, and a few turns are kept for the later lines. So a
// client that lies, or dials without end, gains one turn in each round for each address that it has.
//
// Otherwise a dial is reset when it is too old to be of use, or when there is no room for it.
// A wallet takes that for "busy".
package door

import (
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// The model in this package's tests chose these: see journal/needed-hedges.md.
const (
	// Dials go in order for freshFor, which shares a short deficit among all.
	freshFor = time.Second
	// A phone hedges at 80 ms. After promptly, there is no time for its handshake and its request before that.
	promptly = 50 * time.Millisecond
	// crushLasts is longer than a crush takes to fill the fresh line again, after a garbage collection has held the dials up.
	crushLasts = 200 * time.Millisecond
	// recentFor covers the wait in the kernel at the end of a crush, and the turns that those dials need.
	recentFor = 4 * time.Second
	// lateFor leaves a wallet, which gives a dial 25 s, the time to use it.
	lateFor = 23 * time.Second
	// heldFor is about as long as a wallet pauses once it has tried three nodes.
	heldFor = 5 * time.Second
	// One turn in so many is kept for each line, or a liar could starve it. A crowded
	// node wastes most of the second, which costs it a hundredth of its payments.
	lateTurnEvery, spareTurnEvery = 8, 64
	// The first is kept only while some host has more than a till's fewDials. First dials that wait bring hedges.
	fewDials = 3
	// A liar with fewHosts addresses can crush a node, but cannot have others' hedges turned away.
	fewHosts = 256
)

// Nodes is a set of a region's nodes, with a bit for each.
type Nodes uint32

// None is what a first dial has tried if it asks for this node by name. One at the region's hostname has tried 0.
const None Nodes = 1 << 29

// overtaken is never absent, so a dial that has tried it is spare.
const overtaken Nodes = 1 << 28

// These stand for nodes that a client cannot name. Each counts as absent while any node is.
const (
	// Front is whichever node the region's own hostname led to.
	Front Nodes = 1 << 30
	// Unknown is all that a hedge has tried if it does not say. A phone sends three such, so those that wait give way.
	Unknown Nodes = 1 << 31
)

const Again Nodes = 1 << 27

// A Dial is a connection that waits for its handshake.
type Dial[C any] struct {
	conn  C
	host  fair.Host
	tried Nodes
	came, added  time.Duration
	place[C]
}

// A Door orders the dials of one node. C is the server's connection. Times are by any monotonic clock.
type Door[C any] struct {
	fresh, late, spare, held line[C]
	// refused are yet to be closed.
	refused line[C]
	absent  Nodes
	// crushedUntil is put off whenever a fresh dial has to be made late.
	crushedUntil time.Duration
	pace         pace
	weight int
	lately Nodes
	changed time.Duration
	fullUntil time.Duration
	turns        uint
	now          time.Duration
}

// New returns an empty Door for a node with so many cores. No node is absent.
func New[C any](cores int) *Door[C] { return &Door[C]{pace: pace{cores: time.Duration(cores)}} }

// Greeted notes how much of a core's time a handshake took.
func (d *Door[C]) Greeted(took, now time.Duration) { d.pace.spend(took*time.Duration(d.weight)) }
func (d *Door[C]) Look(used func() time.Duration, now time.Duration) { d.pace.earn(used, now) }

// Add queues a connection. came is when its hello reached the kernel.
func (d *Door[C]) Add(conn C, host fair.Host, tried Nodes, came, now time.Duration) *Dial[C] {
	d.age(now)
	dial := &Dial[C]{conn: conn, host: host, tried: tried, came: came, added: now}
	d.lineFor(dial).add(dial)
	return dial
}

func (d *Door[C]) isNeeded(tried Nodes) bool { return tried&^(d.lately|None|Again) == 0 }

// TurnsAway reports whether a dial of some age is best reset as it comes, which costs least. It is spare, and either
// no longer new, or at a node that a crowd has crushed. A hedge that does not say is kept, since more would follow it.
func (d *Door[C]) TurnsAway(tried Nodes, age, now time.Duration) bool {
	isCrowd := now < d.crushedUntil && len(d.late.hosts) > fewHosts
	if X.Busy > 0 && isCrowd && now < d.fullUntil && tried&Again != 0 { return true }
	return !d.isNeeded(tried) && (age > freshFor || isCrowd && tried != Unknown)
}

// CrushedUntil is in the future while the node has far more dials than it can greet.
func (d *Door[C]) CrushedUntil() time.Duration { return d.crushedUntil }

func (d *Door[C]) lineFor(dial *Dial[C]) *line[C] {
	switch age, needed := d.now-dial.came, d.isNeeded(dial.tried); {
	case needed && age <= freshFor && dial.tried&Again == 0:
		return &d.fresh
	case needed && age <= lateFor:
		return &d.late
	case !needed && age <= freshFor:
		return &d.spare
	case !needed && age <= heldFor:
		return &d.held
	}
	return &d.refused
}

// age moves on the dials that have grown too old for their lines.
func (d *Door[C]) age(now time.Duration) {
	d.now = now
	waiting := d.fresh.len()
	d.fresh.passOlder(now-freshFor, &d.late)
	if d.fresh.len() < waiting {
		d.crushedUntil = now + crushLasts
	}
	d.late.passOlder(now-lateFor, &d.refused)
	d.spare.passOlder(now-freshFor, &d.held)
	d.held.passOlder(now-heldFor, &d.refused)
}

// SetAbsent says which nodes do not serve. Dials that have tried only those become needed.
func (d *Door[C]) SetAbsent(absent Nodes) {
	if absent != 0 {
		absent |= Front | Unknown
	}
	gone := absent &^ d.lately
	if d.absent&^absent != 0 { d.changed = d.now }
	d.absent = absent
	if d.lately |= absent; d.now - d.changed > freshFor { d.lately = absent }
	if gone == 0 {
		return
	}
	for _, from := range [...]*line[C]{&d.held, &d.spare} {
		for dial := range from.all {
			if d.isNeeded(dial.tried) {
				from.remove(dial)
				d.lineFor(dial).add(dial)
			}
		}
	}
}

// Next removes the connection whose handshake is next, if there is time for any that waits.
func (d *Door[C]) Next(now time.Duration) (conn C, ok bool) {
	d.age(now)
	d.turns++
	lines := []*line[C]{d.keptFor(d.turns), &d.fresh, &d.late, &d.spare, &d.held}
	if !d.pace.allows() {
		lines = lines[:2]
	} else if !d.pace.allowsSpare() {
		lines = lines[:3]
	}
	if dial := d.late.oldest(); dial != nil && d.absent != 0 && now-dial.added > time.Duration(X.Overdue)*time.Second && d.late.hosts[dial.host].dials.Len() <= fewDials {
		d.weight = 1
		return d.release(dial)
	}
	if dial := d.late.newest(); X.Unk > 0 && d.fresh.len() == 0 && dial != nil && now-dial.came <= freshFor && dial.tried&(Unknown|Again) == 0 && d.late.hosts[dial.host].dials.Len() <= fewDials {
		d.weight = 0
		return d.release(dial)
	}
	for _, from := range lines {
		for from.len() > 0 {
			dial := d.nextOf(from)
			if from != &d.fresh || !d.passOver(dial) {
				switch from {
				case &d.fresh: d.weight = 0
				case &d.late: d.weight = 1
				default: d.weight = X.Spare
				}
				return d.release(dial)
			}
		}
	}
	return conn, false
}

// nextOf gives every other late turn to the newest, while that is recent. Whoever came just
// as a crush ended would otherwise wait behind all that it left, and perhaps for too long.
func (d *Door[C]) nextOf(from *line[C]) *Dial[C] {
	if from == &d.late && d.turns%2 == 1 && d.now-from.newest().came <= recentFor {
		return from.newest()
	}
	return from.next()
}

// passOver moves a fresh dial to a later line if it is to give way. A labelled hedge never is, since its phone has no other that is needed.
func (d *Door[C]) passOver(dial *Dial[C]) bool {
	to := &d.late
	switch waited := d.now - dial.came; {
	case dial.tried == Unknown && waited > promptly/2: // Its phone dials again 50 ms after it.
	case X.Standing == 2 && waited > promptly/2 && d.now < d.crushedUntil && dial.tried != 0: d.crushedUntil = d.now + crushLasts
	case X.Standing == 3 && waited > promptly/2 && d.now < d.crushedUntil && d.absent != 0 : d.crushedUntil = d.now + crushLasts; if dial.tried == 0 { dial.tried, to = overtaken, &d.held }
	case waited <= promptly:
		return false
	case dial.tried == 0 && d.absent != 0:
		dial.tried, to = overtaken, &d.held
		if X.Standing > 0 && d.now < d.crushedUntil { d.crushedUntil = d.now + crushLasts }
	case (dial.tried&^None == 0 || X.Standing > 0) && d.now < d.crushedUntil:
		d.crushedUntil = d.now + crushLasts
		if X.Busy > 0 && dial.tried == 0 && d.now < d.fullUntil && len(d.late.hosts) > fewHosts { to = &d.refused }
	default:
		return false
	}
	d.fresh.remove(dial)
	to.add(dial)
	return true
}

// keptFor returns the line that has first call on a turn.
func (d *Door[C]) keptFor(turn uint) *line[C] {
	switch {
	case turn%spareTurnEvery == 0:
		return &d.spare
	case turn%lateTurnEvery == 0 && d.fresh.mostOfOneHost() > fewDials:
		return &d.late
	}
	return &d.fresh
}

// Expired removes a connection that is to be closed, if there is one.
func (d *Door[C]) Expired(now time.Duration) (conn C, ok bool) {
	d.age(now)
	return d.release(d.refused.oldest())
}

// Evict removes the connection that is worth least, for a server that has no room. That is a held one if
// there is any. Otherwise it is one of the host that has most in a line, and among equals a spare one, or a late one.
func (d *Door[C]) Evict() (conn C, ok bool) {
	for _, from := range [...]*line[C]{&d.refused, &d.held} {
		if from.len() > 0 {
			return d.release(from.surplus())
		}
	}
	from := &d.spare
	for _, other := range [...]*line[C]{&d.late, &d.fresh} {
		if other.mostOfOneHost() > from.mostOfOneHost() {
			from = other
		}
	}
	if from != &d.spare { d.fullUntil = d.now + 2*time.Second }
	return d.release(from.surplus())
}

// Remove forgets a dial. It does nothing if the dial has left already.
func (d *Door[C]) Remove(dial *Dial[C]) { d.release(dial) }

func (d *Door[C]) release(dial *Dial[C]) (conn C, ok bool) {
	if dial == nil || dial.line == nil {
		return conn, false
	}
	dial.line.remove(dial)
	return dial.conn, true
}

// Len counts all the dials, each of which has an open file.
func (d *Door[C]) Len() int { return d.Needed() + d.spare.len() + d.Held() }

// Held counts the dials that are neither needed nor new, with any that are yet to be closed.
func (d *Door[C]) Held() int { return d.held.len() + d.refused.len() }

// Needed counts the dials for which members are waiting.
func (d *Door[C]) Needed() int { return d.Fresh() + d.late.len() }

// Fresh counts those of them that can still be answered in time.
func (d *Door[C]) Fresh() int { return d.fresh.len() }
