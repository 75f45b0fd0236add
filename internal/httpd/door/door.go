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
// first are paced by how long the cores stand idle, since the orders that they bring will need time too.
//
//   - Fresh: needed, and new.
//   - Late: needed, but left by a stall or a crush. They delay nobody who came after that, unless
//     nodes are absent and they would otherwise go unanswered.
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
	// overdueAfter is longer than a stall's backlog takes. Were it shorter, a deficit would keep all phones hedging.
	overdueAfter = 15 * time.Second
	// For settlesIn after a node's return, the others still have its members' taps and their own backlogs, and go on passing phones on.
	settlesIn = 8 * time.Second
	// lateFor leaves a wallet, which gives a dial 25 s, the time to use it.
	lateFor = 23 * time.Second
	// heldFor is about as long as a wallet pauses once it has tried three nodes.
	heldFor = 5 * time.Second
	// One turn in so many is kept for each line, or a liar could starve it. A crowded
	// node wastes most of the second, which costs it a hundredth of its payments.
	lateTurnEvery, spareTurnEvery = 8, 64
	// The first is kept only while some host has more than a till's fewDials. First dials that wait bring hedges.
	// So is the second while nodes are absent, when there is no time to waste, and programs' dials count as needed.
	fewDials = 3
	// A liar with fewHosts addresses can crush a node, but cannot have others' hedges turned away.
	fewHosts = 256
)

// Nodes is a set of a region's nodes, with a bit for each.
type Nodes uint32

// None is what a first dial has tried if it asks for this node by name. One at the region's hostname has tried 0.
const None Nodes = 1 << 29

// Staff is what a dial has tried if its server vouches for it, which that does only now and then. It goes before all others, and is never reset.
const Staff Nodes = 1 << 27

// overtaken is never absent, so a dial that has tried it is spare.
const overtaken Nodes = 1 << 28

// These stand for nodes that a client cannot name. Each counts as absent while any node is.
const (
	// Front is whichever node the region's own hostname led to.
	Front Nodes = 1 << 30
	// Unknown is all that a hedge has tried if it does not say. A phone sends three such, so those that wait give way.
	Unknown Nodes = 1 << 31
)

// A Dial is a connection that waits for its handshake.
type Dial[C any] struct {
	conn  C
	host  fair.Host
	tried Nodes
	// came is when it reached the kernel, and added when it reached the door.
	came, added time.Duration
	place[C]
}

// A Door orders the dials of one node. C is the server's connection. Times are by any monotonic clock.
type Door[C any] struct {
	staff, fresh, late, spare, held line[C]
	// refused are yet to be closed.
	refused line[C]
	// lately has those that are absent, and for a while after returnedAt those that were.
	absent, lately Nodes
	returnedAt     time.Duration
	// crushedUntil is put off whenever a fresh dial has to be made late.
	crushedUntil time.Duration
	pace         pace
	turns        uint
	now          time.Duration
}

// New returns an empty Door for a node with so many cores. No node is absent.
func New[C any](cores int) *Door[C] { return &Door[C]{pace: newPace(cores)} }

// Greeted notes how much of a core's time a handshake took.
func (d *Door[C]) Greeted(took time.Duration) { d.pace.timeHandshake(took) }

// Look learns how idle the cores have been. used returns the processor time that the node has had, and is seldom called.
func (d *Door[C]) Look(used func() time.Duration, now time.Duration) { d.pace.earn(used, now) }

// Add queues a connection. came is when its hello reached the kernel.
func (d *Door[C]) Add(conn C, host fair.Host, tried Nodes, came, now time.Duration) *Dial[C] {
	d.age(now)
	dial := &Dial[C]{conn: conn, host: host, tried: tried, came: came, added: now}
	d.lineFor(dial).add(dial)
	return dial
}

func (d *Door[C]) isNeeded(tried Nodes) bool { return tried&^(d.lately|None|Staff) == 0 }

func (d *Door[C]) isUnsettled() bool {
	return d.absent != 0 || d.lately != 0 && d.now-d.returnedAt < settlesIn
}

// TurnsAway reports whether a dial of some age is best reset as it comes, which costs least. It is spare, and either
// no longer new, or at a node that a crowd has crushed. A hedge that does not say is kept, since more would follow it.
func (d *Door[C]) TurnsAway(tried Nodes, age, now time.Duration) bool {
	isCrowd := now < d.crushedUntil && len(d.late.hosts) > fewHosts
	return !d.isNeeded(tried) && (age > freshFor || isCrowd && tried != Unknown)
}

// CrushedUntil is in the future while the node has far more dials than it can greet.
func (d *Door[C]) CrushedUntil() time.Duration { return d.crushedUntil }

func (d *Door[C]) lineFor(dial *Dial[C]) *line[C] {
	switch age, needed := d.now-dial.came, d.isNeeded(dial.tried); {
	case dial.tried == Staff:
		return &d.staff
	case needed && age <= freshFor:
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
func (d *Door[C]) SetAbsent(absent Nodes, now time.Duration) {
	if absent != 0 {
		absent |= Front | Unknown
	}
	gone := absent &^ d.lately
	if d.absent&^absent != 0 {
		d.returnedAt = now
	}
	// It outlasts isUnsettled, so that whichever node has a hedge finds it needed if the first dial has given way.
	if d.absent, d.lately = absent, d.lately|absent; now-d.returnedAt > settlesIn+freshFor {
		d.lately = absent
	}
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
func (d *Door[C]) Next(now time.Duration) (conn C, isNeeded, ok bool) {
	d.age(now)
	if d.staff.len() > 0 {
		conn, ok = d.release(d.staff.oldest())
		return conn, true, ok
	}
	d.turns++
	dial := d.choose()
	if dial == nil {
		return conn, false, false
	}
	isNeeded = dial.line == &d.fresh || dial.line == &d.late
	if !isNeeded {
		d.pace.charge(spareCharge)
	} else if dial.line == &d.late {
		d.pace.charge(1)
	}
	conn, ok = d.release(dial)
	return conn, isNeeded, ok
}

func (d *Door[C]) choose() *Dial[C] {
	if kept := d.keptFor(d.turns); kept != nil && kept.len() > 0 {
		return d.nextOf(kept)
	}
	// A region that lacks nodes shares its deficit among all. One that has all five is overloaded, and must shed.
	if dial := d.late.oldest(); d.absent != 0 && d.isOfFew(dial) && d.now-dial.added > overdueAfter {
		return dial
	}
	for d.fresh.len() > 0 {
		if dial := d.fresh.next(); !d.passOver(dial) {
			return dial
		}
	}
	// One that was passed over needlessly is no part of the backlog.
	if dial := d.late.newest(); d.isOfFew(dial) && dial.tried != Unknown && d.now-dial.came <= freshFor {
		return dial
	}
	switch {
	case d.late.len() > 0 && d.pace.allowsLate():
		return d.nextOf(&d.late)
	case d.spare.len() > 0 && d.pace.allowsSpare():
		return d.spare.next()
	case d.held.len() > 0 && d.pace.allowsSpare():
		return d.held.next()
	}
	return nil
}

// isOfFew reports whether there is a dial, and its host has so few in that line that it need not wait for a turn.
func (d *Door[C]) isOfFew(dial *Dial[C]) bool {
	return dial != nil && dial.line.hosts[dial.host].dials.Len() <= fewDials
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
	case waited <= promptly:
		return false
	case dial.tried == 0 && d.isUnsettled():
		dial.tried, to = overtaken, &d.held
	case dial.tried&^None == 0 && d.now < d.crushedUntil:
		d.crushedUntil = d.now + crushLasts
	default:
		return false
	}
	d.fresh.remove(dial)
	to.add(dial)
	return true
}

// keptFor returns the line that has first call on a turn, if any has.
func (d *Door[C]) keptFor(turn uint) *line[C] {
	switch isHogged := d.fresh.mostOfOneHost() > fewDials; {
	case turn%spareTurnEvery == 0 && (isHogged || d.absent == 0):
		return &d.spare
	case turn%lateTurnEvery == 0 && isHogged:
		return &d.late
	}
	return nil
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
func (d *Door[C]) Fresh() int { return d.staff.len() + d.fresh.len() }
