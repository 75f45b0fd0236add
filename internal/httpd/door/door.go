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

type Door[C any] struct {
	prompt, fresh, late, overdue, spare, held line[C]
	refused line[C]
	absent  Nodes
	crushedUntil time.Duration
	fullUntil time.Duration
	pace         pace
	turns        uint
	now          time.Duration
	weight int
}

func New[C any](cores int) *Door[C] { return &Door[C]{pace: pace{cores: time.Duration(cores)}} }

func (d *Door[C]) Look(used func() time.Duration, now time.Duration) { d.pace.earn(used, now) }

func (d *Door[C]) Greeted(took, now time.Duration) { d.pace.spend(took*time.Duration(d.weight)) }

func (d *Door[C]) Add(conn C, host fair.Host, tried Nodes, came, now time.Duration) *Dial[C] {
	d.age(now)
	dial := &Dial[C]{conn: conn, host: host, tried: tried, came: came, added: now}
	d.lineFor(dial).add(dial)
	return dial
}

func (d *Door[C]) isNeeded(tried Nodes) bool { return tried&^(d.absent|None|Again) == 0 }

func (d *Door[C]) isCrowd() bool { return d.now < d.crushedUntil && len(d.late.hosts) > fewHosts }

func (d *Door[C]) TurnsAway(tried Nodes, age, now time.Duration) bool {
	d.now = now
	if X.Busy > 0 && d.isCrowd() && now < d.fullUntil && tried&Again != 0 { return true }
	return !d.isNeeded(tried) && (age > freshFor || d.isCrowd() && tried != Unknown)
}

func (d *Door[C]) CrushedUntil() time.Duration { return d.crushedUntil }

func prompt() time.Duration { return time.Duration(X.Promptly)*time.Millisecond }

func (d *Door[C]) lineFor(dial *Dial[C]) *line[C] {
	switch age, needed := d.now-dial.came, d.isNeeded(dial.tried); {
	case needed && age <= prompt() && dial.tried&Again == 0:
		return &d.prompt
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

func (d *Door[C]) age(now time.Duration) {
	d.now = now
	for dial := d.prompt.oldest(); dial != nil && now-dial.came > prompt(); dial = d.prompt.oldest() {
		d.prompt.remove(dial)
		switch {
		case dial.tried == 0 && d.absent != 0:
			dial.tried = overtaken
			d.held.add(dial)
		case now < d.crushedUntil && dial.tried&^None == 0:
			d.crushedUntil = now + crushLasts
			if X.Busy > 0 && now < d.fullUntil && d.isCrowd() { d.refused.add(dial) } else {
			d.late.add(dial) }
		case dial.tried == Unknown && X.Unk > 0:
			d.late.add(dial)
		default:
			d.fresh.add(dial)
		}
	}
	waiting := d.fresh.len()
	d.fresh.passOlder(now-freshFor, &d.late)
	if d.fresh.len() < waiting {
		d.crushedUntil = now + crushLasts
	}
	for dial := d.late.oldest(); dial != nil && now-dial.added > time.Duration(X.Overdue)*time.Second; dial = d.late.oldest() {
		d.late.remove(dial)
		d.overdue.add(dial)
	}
	d.late.passOlder(now-lateFor, &d.refused)
	d.overdue.passOlder(now-lateFor, &d.refused)
	d.spare.passOlder(now-freshFor, &d.held)
	d.held.passOlder(now-heldFor, &d.refused)
}

func (d *Door[C]) SetAbsent(absent Nodes) {
	if absent != 0 {
		absent |= Front | Unknown
	}
	gone := absent &^ d.absent
	d.absent = absent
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

func (d *Door[C]) Next(now time.Duration) (conn C, ok bool) {
	d.age(now)
	d.turns++
	first, second := &d.fresh, &d.prompt
	if oldest := d.fresh.oldest(); oldest != nil && now-oldest.came > time.Duration(X.Standing)*time.Millisecond {
		first, second = second, first
	}
	lines := []*line[C]{first, second}
	if len(d.overdue.hosts) > 0 && d.overdue.mostOfOneHost() <= fewDials {
		lines = append([]*line[C]{&d.overdue}, lines...)
	}
	switch {
	case d.turns%spareTurnEvery == 0:
		lines = append([]*line[C]{&d.spare}, lines...)
	case d.turns%lateTurnEvery == 0 && first.mostOfOneHost() > fewDials:
		lines = append([]*line[C]{second, &d.overdue, &d.late}, lines...)
	}
	if d.pace.allows() {
		lines = append(lines, &d.overdue, &d.late)
	}
	if d.pace.allowsSpare() {
		lines = append(lines, &d.spare, &d.held)
	}
	for _, from := range lines {
		if from.len() > 0 {
			switch from {
			case &d.prompt, &d.fresh: d.weight = 0
			case &d.late, &d.overdue: d.weight = 1
			default: d.weight = X.Spare
			}
			return d.release(d.nextOf(from))
		}
	}
	return conn, false
}

func (d *Door[C]) nextOf(from *line[C]) *Dial[C] {
	if from == &d.late && d.turns%2 == 1 && d.now-from.newest().came <= recentFor {
		return from.newest()
	}
	return from.next()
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
	for _, other := range [...]*line[C]{&d.overdue, &d.late, &d.fresh, &d.prompt} {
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
func (d *Door[C]) Needed() int { return d.Fresh() + d.late.len() + d.overdue.len() }

// Fresh counts those of them that can still be answered in time.
func (d *Door[C]) Fresh() int { return d.fresh.len() + d.prompt.len() }
