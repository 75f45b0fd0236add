package httpd

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

// A lease is a connection that the loop has lent to goroutines which may wait. As a net.Conn it is above TLS.
type lease struct {
	conn *conn
	// changed and the rest are under the connection's lock.
	changed         sync.Cond
	readBy, writeBy instant
	// failed ends all writing, since the client could not tell where a write had been cut short.
	failed     error
	isDetached bool
	isOver     bool

	visit  visit   // if it speaks HTTP/1.1
	frames *frames // if it speaks HTTP/2
}

// newLease needs the connection's lock.
func (c *conn) newLease(holds int64) *lease {
	l := &lease{conn: c}
	l.changed.L = &c.mu
	c.state, c.lease, c.hasAsked, c.wait.until = lent, l, true, 0
	c.context()
	c.hold(holds)
	return l
}

func (l *lease) Read(into []byte) (int, error) {
	c := l.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.weigh()
	for {
		switch {
		case c.dropped.Load():
			return 0, net.ErrClosed
		case !c.inbox.isDry():
			n := copy(into, c.inbox.data())
			c.consume(n)
			return n, nil
		case c.ended:
			return 0, io.EOF
		case c.loop.server.table.hasPassed(l.readBy), l.isInterrupted():
			return 0, os.ErrDeadlineExceeded
		case !c.readable:
			c.weigh()
			l.await(l.readBy)
		case c.isOverdrawn():
			c.weigh()
			c.mu.Unlock()
			c.charge(0)
			c.mu.Lock()
		default:
			c.receive()
		}
	}
}

// isInterrupted is never so for HTTP/2, where net/http says goodbye itself, and must go on reading until then.
func (l *lease) isInterrupted() bool {
	return l.frames == nil && l.conn.loop.server.closing.Err() != nil
}

func (l *lease) await(deadline instant) {
	l.conn.remind(deadline)
	l.changed.Wait()
}

// hasData reports whether a Read would have some at once.
func (l *lease) hasData() bool {
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	return !l.conn.inbox.isDry()
}

// Write returns once the socket has taken everything.
func (l *lease) Write(data []byte) (written int, err error) {
	for record := range slices.Chunk(data, maxRecordData) {
		if err := l.write(record); err != nil {
			return written, err
		}
		written += len(record)
	}
	return written, nil
}

func (l *lease) write(record []byte) error {
	c := l.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.checkWriting() == nil {
		c.session.Seal(record, c.wire())
	}
	for len(c.unsent) > 0 && l.checkWriting() == nil {
		l.await(l.writeBy)
	}
	if c.dropped.Load() {
		return net.ErrClosed
	}
	return l.failed
}

func (l *lease) checkWriting() error {
	switch c := l.conn; {
	case c.dropped.Load():
		l.failed = net.ErrClosed
	case c.loop.server.table.hasPassed(l.writeBy):
		l.failed = os.ErrDeadlineExceeded
	}
	return l.failed
}

// closeWrite reports whether the client has been told that no more will come.
func (l *lease) closeWrite() bool {
	c := l.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.failed != nil || c.dropped.Load() {
		return false
	}
	c.session.Close(c.wire())
	if _, isPlain := c.session.(plainSession); isPlain {
		c.socket.CloseWrite()
	}
	return true
}

// Close may be called more than once.
func (l *lease) Close() error {
	l.end(true)
	return nil
}

// end gives the connection back to the loop.
func (l *lease) end(isLast bool) {
	c := l.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.isOver {
		return
	}
	l.isOver, c.isLast = true, isLast
	if isLast {
		c.shut() // That wakes whoever else is using the lease.
	}
	if l.frames == nil {
		c.lease = nil
	}
	c.park()
}

func (l *lease) hold(bytes int64) {
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	l.conn.hold(bytes)
}

func (l *lease) touch() {
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	l.conn.touch()
}

func (l *lease) SetDeadline(t time.Time) error {
	l.setDeadline(&l.readBy, t)
	return l.SetWriteDeadline(t)
}

func (l *lease) SetReadDeadline(t time.Time) error  { return l.setDeadline(&l.readBy, t) }
func (l *lease) SetWriteDeadline(t time.Time) error { return l.setDeadline(&l.writeBy, t) }

func (l *lease) setDeadline(deadline *instant, t time.Time) error {
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	*deadline = l.conn.loop.server.table.instantOf(t)
	l.changed.Broadcast()
	return nil
}

func (l *lease) LocalAddr() net.Addr { return &net.TCPAddr{} }

// RemoteAddr is only as exact as the connection's host.
func (l *lease) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.Prefix(l.conn.host).Addr(), 0))
}
