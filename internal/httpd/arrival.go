package httpd

import (
	"net/netip"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/door"
	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

// accept takes every connection, even when the server is full. Otherwise
// a member who dials now would wait in the kernel, behind all that a stall has left there.
func (l *loop) accept(socket poller.Socket, from netip.AddrPort) {
	address := from.Addr().Unmap()
	var c *conn
	if !l.forProxies && l.server.dials.isSwamped() && l.refusesAtOnce(socket) {
		l.resets.add(socket)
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

// refusesAtOnce spends the least on a dial that the door has no use for. Three in four that a stall
// or a crush brings are such, and every new member waits until the loop is through with them.
func (l *loop) refusesAtOnce(socket poller.Socket) bool {
	n, err := socket.Peek(l.peeked[:])
	if err != nil {
		return false
	}
	tried := l.server.config.Tried(l.peeked[:n])
	if tried&^door.None == 0 {
		return false
	}
	l.lastDialWaited = socket.Age()
	return l.server.dials.turnsAway(tried, l.lastDialWaited)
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

// freeLooks are for a hello that comes in pieces. A browser's takes two segments, or four on the narrowest
// path, and its name may be in any. Whoever sends more pieces waits at the door for each further so many looks.
const freeLooks = 8

// isCut reports whether more of a hello must come before its name is known. Only an ordinary one's length is looked at.
func isCut(peeked []byte) bool {
	_, _, err := cutRecord(peeked)
	return err == errShort && peeked[0] == handshakeContent && len(peeked) < ordinaryHelloBytes
}

// knock puts a connection before the door, once its hello has come. It judges by what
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
	case c.session == nil && c.inbox == nil && !c.isReadyForTheDoor(hello):
		return
	}
	c.state, l.lastDialWaited = dialling, c.socket.Age()
	c.dial = l.server.dials.add(c, hello, l.lastDialWaited)
	l.hasDials = true
}

// isReadyForTheDoor deals with a connection of which nothing has been read, if that is not.
func (c *conn) isReadyForTheDoor(hello []byte) bool {
	l := c.loop
	switch c.isCut = isCut(hello); {
	case c.isCut && c.hungUp:
		c.shut()
		return false
	case c.isCut:
		if c.cutLooks++; c.cutLooks%freeLooks == 0 {
			return true
		}
		c.readable = false
		c.awaitHandshake(arriving)
		return false
	case c.cutLooks > 0 && l.server.dials.isSwamped() && l.refusesAtOnce(c.socket):
		c.shut()
		return false
	case c.wait.until != 0: // The wait at the door is not of the client's making.
		c.wait.spent, c.wait.until = headTime-time.Duration(c.wait.until-l.server.table.now()), 0
	}
	return true
}

// awaitHandshake gives a client its one allowance of time, unless that has begun.
func (c *conn) awaitHandshake(next state) {
	c.state = next
	if c.wait.until == 0 {
		c.allow(headTime-c.wait.spent, closeIt)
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
	if c.isCut { // Its turn was for more looks, and its name is yet to be read.
		c.state, c.readable = arriving, true
		c.loop.post(c)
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
