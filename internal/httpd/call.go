package httpd

import (
	"context"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// A caller is the part of a Call that is the same however its request came.
type caller struct{ conn *conn }

func (c caller) Host() fair.Host    { return c.conn.host }
func (c caller) ClaimUrgency() bool { return c.conn.urgencies.Add(1) <= 2 }
func (c caller) Refund()            { c.conn.refund() }
func (c caller) ExpectMore()        { c.conn.expectsMore.Store(true) }

func (c caller) ExpectNoMore() {
	c.conn.expectsMore.Store(false)
	c.conn.finished.Store(true)
}

// A call is a Call whose answer goes straight to its socket, from the goroutine that gives it.
type call struct {
	caller
	// isOver keeps a second answer from being taken for that of the next request. It is under the connection's lock.
	isOver bool
}

func (a *call) Flow() Flow { return a.Send(nil) }

func (a *call) Context() context.Context {
	a.conn.mu.Lock()
	defer a.conn.mu.Unlock()
	return a.conn.context()
}

func (a *call) Answer(status int, header, body []byte) {
	c := a.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.isOver {
		return
	}
	a.isOver = true
	text := newPiece().addStatus(status).add(header)
	if c.isLast = c.loop.server.closing.Err() != nil; c.isLast {
		text.addString("Connection: close\r\n")
	}
	text.addString("Content-Length: ").addNumber(len(body), 10).addString("\r\n\r\n").add(body)
	c.seal(text)
	c.loop.server.requests.Add(-1)
	c.finishAnswer(Stall)
}

func (a *call) Stream(header, first []byte, wake func()) Flow {
	c, s := a.conn, a.conn.loop.server
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.isOver {
		return Gone
	}
	c.state, c.wake, c.isLast = streaming, wake, true
	s.requests.Add(-1)
	c.beginStream()
	text := newPiece().addStatus(http.StatusOK).add(header).addString("Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n")
	c.seal(text.addChunk(first))
	return c.flow()
}

func (a *call) Send(data []byte) Flow {
	c := a.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.isOver {
		return Gone
	}
	if len(data) > 0 {
		c.seal(newPiece().addChunk(data))
		c.touch()
	}
	return c.flow()
}

func (a *call) End() {
	c := a.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !a.isOver {
		a.isOver = true
		c.seal(newPiece().addString(lastChunk))
		c.finishAnswer(streamPatience)
	}
}

// seal sends a piece, and recycles it.
func (c *conn) seal(text *piece) {
	if !c.dropped.Load() {
		c.session.Seal(text.bytes, c.wire())
	}
	text.recycle()
}

// flow also begins the time that a stream's client has to catch up.
func (c *conn) flow() Flow {
	switch {
	case c.dropped.Load():
		return Gone
	case len(c.unsent) == 0:
		return Flowing
	case c.wait.until == 0:
		c.allow(streamPatience, closeIt)
	}
	return Behind
}

func (c *conn) finishAnswer(patience time.Duration) {
	if c.isLast && !c.dropped.Load() {
		c.session.Close(c.wire())
	}
	if len(c.unsent) == 0 {
		c.park()
		return
	}
	c.state = sending
	c.allow(patience, closeIt)
}
