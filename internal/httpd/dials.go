package httpd

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/door"
	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

const (
	// dialsPerGreeter take about a millisecond. Fewer are not worth waking another thread for.
	dialsPerGreeter = 4
	// yieldEvery makes the few system calls of a yield a small part of the work between two.
	yieldEvery = time.Millisecond
	// A client seldom hangs up sooner than impatience, so until then it is not worth asking the kernel.
	impatience = time.Second
)

// dials are the connections that wait for their handshakes. Greeters take them from the door, one for each
// core at most, and make each handshake in a turn. So the loop waits for no turn, and handshakes use every core.
type dials struct {
	server *Server
	cores  int
	now    func() time.Duration
	// While any loop is behind, each of its beats allows one handshake. With none, whoever kept it behind would shut everyone out.
	loopsBehind atomic.Int32
	// crushedUntil is the door's, as of the last beat.
	crushedUntil atomic.Int64

	mu       sync.Mutex
	door     *door.Door[dial]
	greeters int
	timer    *time.Timer
	refused  uint64
}

type dial struct {
	conn *conn
	// came is when its hello did, and added when the loop found it.
	came, added time.Duration
}

func newDials(s *Server) *dials {
	d := &dials{server: s, cores: schedule.Cores(), door: door.New[dial](schedule.Cores())}
	d.now = func() time.Duration { return time.Duration(s.table.now()) }
	d.timer = time.AfterFunc(time.Hour, d.attend)
	d.timer.Stop()
	return d
}

// add must be followed by attend.
func (d *dials) add(c *conn, hello []byte, waited time.Duration) *door.Dial[dial] {
	config := &d.server.config
	tried, absent := config.Tried(hello), config.Absent()
	if tried == door.Staff {
		c.hasKnocked.Store(true)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	d.door.SetAbsent(absent, now)
	return d.door.Add(dial{c, now - waited, now}, c.host, tried, now-waited, now)
}

func (d *dials) isGivingWay() bool { return d.loopsBehind.Load() > 0 }

// isSwamped reports whether dials are worth a look before anything is spent on them.
// It takes no lock, so it must not use now, which tests replace under that.
func (d *dials) isSwamped() bool {
	return d.isGivingWay() || int64(d.server.table.now()) < d.crushedUntil.Load()
}

// turnsAway leaves the closing to its caller.
func (d *dials) turnsAway(tried door.Nodes, waited time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	refused := d.door.TurnsAway(tried, waited, d.now())
	if refused {
		d.refused++
	}
	return refused
}

func (d *dials) remove(dial *door.Dial[dial]) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.door.Remove(dial)
}

// makeRoom gives up the dial that is worth least, if one is held, or if dials have over an eighth of the connections.
// A new spare dial is about to be greeted, and must not give way each time that a hoarder dials again.
func (d *dials) makeRoom() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.door.Held() > 0 || int64(d.door.Len()) > d.server.mostConnections/8 {
		if dial, found := d.door.Evict(); found {
			d.refuse(dial.conn)
		}
	}
}

func (d *dials) refuse(c *conn) {
	d.refused++
	d.server.connections.Leave(c.permit)
	c.drop()
}

// attend closes the dials that have expired, and sends greeters to the rest.
func (d *dials) attend() {
	absent := d.server.config.Absent()
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	d.door.SetAbsent(absent, now)
	d.door.Look(d.server.config.Used, now)
	for dial, ok := d.door.Expired(now); ok; dial, ok = d.door.Expired(now) {
		d.refuse(dial.conn)
	}
	d.crushedUntil.Store(int64(d.door.CrushedUntil()))
	wanted := min(d.cores, (d.door.Len()+dialsPerGreeter-1)/dialsPerGreeter)
	if d.isGivingWay() {
		wanted = min(wanted, 1)
	}
	for ; d.greeters < wanted; d.greeters++ {
		d.server.workers.run(d.greetAll)
	}
	if d.door.Len() > 0 {
		d.timer.Reset(door.LookEvery)
	}
}

// greetAll lets all else run now and then. What connections have been let in to do waits in Go's
// scheduler, where no queue of ours sees it, and this is its backpressure.
func (d *dials) greetAll() {
	yielded := d.now()
	for isFirst := true; ; isFirst = false {
		dial, isUrgent, ok := d.next(isFirst)
		if !ok {
			return
		}
		d.greet(dial)
		if worked := d.now() - yielded; d.hasMore() && (worked > yieldEvery || !isUrgent) {
			poller.Yield()
			yielded = d.now()
		}
	}
}

// next dismisses the greeter if there is no dial for it, or it is to give way.
func (d *dials) next(isFirst bool) (next dial, isUrgent, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	isUrgent = d.door.Fresh() > 0
	if isFirst || !d.isGivingWay() {
		var isNeeded bool
		if next, isNeeded, ok = d.door.Next(d.now()); !isNeeded {
			next.added = d.now() // Imports give way to members' waits, and this was most likely nobody's.
		}
	}
	if !ok {
		d.greeters--
	}
	return next, isUrgent, ok
}

func (d *dials) hasMore() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.door.Len() > 0
}

func (d *dials) greet(dial dial) {
	s, c := d.server, dial.conn
	job := schedule.Job{Class: schedule.Handshake, Sender: schedule.Sender{Group: c.host}, Waited: d.now() - dial.added}
	if d.now()-dial.came > impatience && c.hasGivenUp() || s.config.Cores.Do(s.closing, job, func() { d.shakeHands(c) }) != nil {
		c.drop()
	}
}

func (d *dials) shakeHands(c *conn) {
	began := d.now()
	c.shakeHands()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.door.Greeted(d.now() - began)
}

func (c *conn) hasGivenUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isShut() || c.socket.HasHungUp()
}

func (d *dials) usage() (needed, others int, refused uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.door.Needed(), d.door.Len() - d.door.Needed(), d.refused
}
