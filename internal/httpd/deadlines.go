package httpd

import (
	"time"
)

const (
	// A request leaves with the end of its handshake. firstCall allows for a lost packet.
	firstCall = 2 * time.Second
	// thinking is longer than most members take between a scan and a tap.
	thinking = 15 * time.Second
	// lastCall is how long a connection is kept after ExpectNoMore.
	lastCall = 5 * time.Second
	// A client that has left looks just like one that has closed only its sending half, and still reads.
	// halfClosed is as long as a payment or a read may take.
	halfClosed = 5 * time.Second
)

// A wait is how long a connection's client has, and what follows if it lets that time pass.
type wait struct {
	until instant
	then  sanction
	// reminder is when the table will have the connection looked at. Most deadlines are put off, so it is left early.
	reminder instant
	// spent is how much of its time for the handshake went on its hello.
	spent time.Duration
}

type sanction uint8

const (
	closeIt sanction = iota
	retireIt
	sidelineIt
)

func (c *conn) allow(time time.Duration, then sanction) {
	c.wait.until, c.wait.then = c.loop.server.table.after(time), then
	c.remind(c.wait.until)
}

func (c *conn) remind(at instant) {
	if at != 0 && !c.isShut() && (c.wait.reminder == 0 || at < c.wait.reminder) {
		c.wait.reminder = at
		c.loop.server.table.remind(c.token, at)
	}
}

func (c *conn) checkDeadline() {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.loop.server
	c.wait.reminder = 0
	switch {
	case c.isShut():
	case c.state == lent:
		c.lease.changed.Broadcast()
	case !s.table.hasPassed(c.wait.until):
		c.remind(c.wait.until)
	case c.wait.then == retireIt:
		c.retire(headTime - firstCall)
	case c.wait.then == sidelineIt:
		c.expectsMore.Store(false)
		s.connections.Sideline(c.permit)
		c.allow(Stall-s.thinking, closeIt)
	default:
		c.shut()
	}
}

// park gives a connection back to its loop, to wait for a request. A browser never closes an idle
// connection, so one that brings none soon has most likely been abandoned. It then gives way, or such
// connections would leave dials no room to wait.
func (c *conn) park() {
	s := c.loop.server
	c.state = idle
	switch {
	case c.isShut():
		c.release()
		return
	case c.isLast || s.closing.Err() != nil:
		c.shut()
		return
	case c.finished.Swap(false):
		c.retire(lastCall)
	case c.hasAsked:
		c.allow(s.thinking, sidelineIt)
	default:
		c.allow(firstCall, retireIt)
	}
	c.hold(0)
	if c.readable || c.ended {
		c.loop.post(c)
	}
}

func (c *conn) retire(time time.Duration) {
	c.loop.server.connections.Retire(c.permit)
	c.allow(time, closeIt)
}

// heedShutdown closes a connection, unless its client is owed an answer.
func (c *conn) heedShutdown() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.state {
	case answering, streaming, sending:
	case lent:
		c.lease.changed.Broadcast()
	default:
		c.shut()
	}
}
