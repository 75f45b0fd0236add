package httpd

import (
	"net/netip"
	"slices"

	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

// A loop is behind once it has accepted so many without emptying the kernel's queue: a second of a node's usual dials.
const behindAfter = 1000

// accept takes every connection, even when the server is full. Otherwise
// a member who dials now would wait in the kernel, behind all that a stall has left there.
func (l *loop) accept(socket poller.Socket, from netip.AddrPort) {
	address := from.Addr().Unmap()
	var c *conn
	if l.unbroken++; l.unbroken > behindAfter && !l.forProxies && l.refusesAtOnce(socket) {
		socket.Close()
		return
	}
	if !l.forProxies || slices.Contains(l.proxies, address) { // Nothing is read from a stranger.
		c = l.newConn(socket, fair.HostAt(address))
	}
	if c == nil {
		socket.Close()
		return
	}
	defer c.mu.Unlock()
	c.enter()
	c.knock()
}

// refusesAtOnce spends the least on a dial that the door would only hold. Three in four that a stall
// leaves in the kernel are such, and every new member waits until the loop is through with them.
func (l *loop) refusesAtOnce(socket poller.Socket) bool {
	n, err := socket.Peek(l.peeked[:])
	if err != nil {
		return false
	}
	tried := l.server.config.Tried(l.peeked[:n])
	return tried != 0 && l.server.dials.refusesIfHeld(tried, socket.Age())
}

// enter makes room for a new connection. Until its turn that is sidelined, so that a backlog displaces nobody who is paying.
func (c *conn) enter() {
	s := c.loop.server
	if s.connections.Held() >= s.mostConnections && !s.connections.HasRetired() {
		s.dials.makeRoom()
	}
	c.permit = s.connections.Enter(c.host, 1, c.drop)
	s.connections.Sideline(c.permit)
}

// knock puts a connection before the door, if its hello has begun to come. It judges by what
// the kernel knows, and leaves the hello there, so that a dial which waits holds little.
func (c *conn) knock() {
	l := c.loop
	if !c.readable {
		return
	}
	n, err := c.socket.Peek(l.peeked[:])
	hello := l.peeked[:n]
	switch {
	case err == poller.ErrWouldWait:
		c.readable = false
		c.awaitHandshake(arriving)
		return
	case err != nil, l.forProxies && !c.takeProxyHeader(hello):
		c.shut()
		return
	case l.forProxies:
		hello = nil
	}
	c.state = dialling
	c.dial = l.server.dials.add(c, hello, c.socket.Age())
	l.hasDials = true
}

// awaitHandshake gives a client its one allowance of time, unless that has begun.
func (c *conn) awaitHandshake(next state) {
	c.state = next
	if c.wait.until == 0 {
		c.allow(headTime, closeIt)
	}
	if c.socket.Watch(c.token, false) != nil {
		c.shut()
	}
}

// shakeHands does the costly part of a handshake, as far as what has come allows. It runs in a turn. A
// client that is slow therefore holds none, and goes before the door again with each piece that it sends.
func (c *conn) shakeHands() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dial = nil; c.dropped.Load() {
		return
	}
	c.touch()
	c.fill()
	if c.session == nil {
		err := c.beginSession()
		c.ended = c.ended || err != nil && err != errShort
	}
	if c.session != nil {
		c.openRecords()
	}
	switch {
	case c.ended && c.inbox.isDry():
		c.shut()
		return
	case c.session == nil || c.session.Stage() == exchangingKeys:
		c.awaitHandshake(arriving)
	default:
		c.awaitHandshake(finishing)
	}
	c.weigh()
	if c.readable || c.session != nil && c.session.Stage() >= speaksHTTP1 {
		c.loop.post(c)
	}
}
