package httpd

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	// A connection that has brought this many requests is a program's, and not a
	// phone's. It keeps its buffers between them.
	regular = 8
	// A request leaves with the end of its handshake. firstCall allows for a lost packet.
	firstCall = 2 * time.Second
	// thinking is longer than most members take between a scan and a tap.
	thinking = 15 * time.Second
	// lastCall is how long a connection is kept after ExpectNoMore.
	lastCall = 5 * time.Second
	// A client that has left looks just like one that has closed only its sending half, and still reads.
	// halfClosed is as long as a payment or a read may take.
	halfClosed = 5 * time.Second
	// parting is how long a client has to read an answer to a request that it is still sending.
	parting = 500 * time.Millisecond
)

// A visit is an HTTP/1.1 connection as fasthttp sees it. When it falls idle it seems to
// end, so that fasthttp gives back all that it holds. The connection is then parked, and
// its next request begins another visit.
type visit struct {
	net.Conn // above TLS
	conn     *conn

	// first is the byte that woke the connection, until fasthttp has read it.
	first    [1]byte
	hasFirst bool
	requests int
	idle     bool // between requests
	finished bool // ExpectNoMore was called during the last request
	parked   bool
	// ifNone follows a wait that no request has ended.
	ifNone func(*conn)
	// stream is set once an answer has been written past fasthttp, whose own is then dropped.
	stream *stream
	// answer counts a large one for as long as fasthttp holds it.
	answer *fair.Permit[fair.Host]
}

func (s *Server) newHTTP1() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:        s.exchange,
		HeaderReceived: limitFields,
		ErrorHandler:   refuseUnreadable,
		ConnState:      func(c net.Conn, state fasthttp.ConnState) { c.(*visit).enter(state) },
		Logger:         slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
		ReadTimeout:    headTime, IdleTimeout: Stall, WriteTimeout: Stall,

		ReadBufferSize:               maxHeadBytes,
		MaxRequestBodySize:           SmallBody, // The Handler reads the rest, within its own limits.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		// It also sends each answer at once, so a stream cannot overtake the one before it.
		ReduceMemoryUsage:     true,
		NoDefaultServerHeader: true,
		NoDefaultContentType:  true,
		SecureErrorLogMessage: true,
	}
}

// serveHTTP1 answers requests until the connection is idle.
func (c *conn) serveHTTP1() {
	v := &c.visit
	v.Conn = c.tls
	v.conn = c
	v.idle = false
	v.parked = false
	c.hold(visitBytes)
	if c.parker != nil {
		c.parker.OnHangUp(c.cancelSoon) // Nothing reads while a Handler runs.
	}
	_ = c.server.http1.ServeConn(v) // It has answered whatever it could not read.
	c.hold(0)
	switch {
	case v.parked:
		c.park()
	case v.stream != nil && v.stream.detached != nil:
		go v.stream.follow()
	default:
		go c.part()
	}
}

func (c *conn) cancelSoon() {
	timer := time.AfterFunc(c.server.halfClosed, c.cancel)
	context.AfterFunc(c.ctx, func() { timer.Stop() })
}

// park waits for a request. A browser never closes an idle connection, so one that brings none soon
// has most likely been abandoned. It then gives way, or such connections would leave dials no room to wait.
func (c *conn) park() {
	switch v := &c.visit; {
	case v.finished:
		c.retire(lastCall)
	case v.requests == 0:
		c.awaitRequest(firstCall, func(c *conn) { c.retire(headTime - firstCall) })
	default:
		c.awaitRequest(c.server.thinking, (*conn).sideline)
	}
}

func (c *conn) retire(wait time.Duration) {
	c.server.connections.Retire(c.permit)
	c.awaitRequest(wait, nil)
}

func (c *conn) sideline() {
	c.server.connections.Sideline(c.permit)
	c.awaitRequest(Stall-c.server.thinking, nil)
}

// awaitRequest calls ifNone when the wait is over, or closes the connection if that is nil.
// If waiting takes a goroutine it is a new one, whose stack is still small.
func (c *conn) awaitRequest(wait time.Duration, ifNone func(*conn)) {
	c.visit.ifNone = ifNone
	switch {
	case !c.allowRead(wait):
		c.Close()
	case c.parker != nil:
		c.resume() // TLS may hold a request already.
	default:
		go func() {
			if err := c.readFirst(); err != nil {
				c.endWait(err)
				return
			}
			c.server.workers.run(c.serveHTTP1)
		}()
	}
}

// resume serves a parked connection if it has a request, and never waits for one.
func (c *conn) resume() {
	c.parker.SetImpatient(true)
	err := c.readFirst()
	c.parker.SetImpatient(false)
	switch {
	case err == nil:
		c.serveHTTP1()
	case errors.Is(err, poller.ErrWouldWait):
		c.parker.WhenReadable(func() { c.server.workers.run(c.resume) })
	default:
		c.endWait(err)
	}
}

func (c *conn) endWait(err error) {
	if c.visit.ifNone != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		c.visit.ifNone(c)
	} else {
		c.Close()
	}
}

// readFirst reads the byte that begins a visit.
func (c *conn) readFirst() error {
	v := &c.visit
	n, err := c.readData(c.tls, v.first[:])
	if n == 0 {
		return cmp.Or(err, io.ErrNoProgress)
	}
	v.hasFirst = true
	v.finished = false
	return nil
}

// part closes a connection that has just been answered. To close it with some of the
// request unread would reset it, and the client might never see the answer.
func (c *conn) part() {
	defer c.Close()
	if c.tls.CloseWrite() == nil && c.allowRead(parting) {
		io.CopyN(io.Discard, c.Conn, 1<<20)
	}
}

// ExpectNoMore says that a request is likely its connection's last. If so the connection
// is closed soon, and before any other when room is short.
func ExpectNoMore(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok && c.visit.conn != nil {
		c.visit.finished = true
	}
}

func (v *visit) countAnswer(bytes int) {
	if c := v.conn; bytes > SmallBody {
		v.answer = c.server.unsent.Enter(c.host, int64(bytes), c.drop)
	}
}

// enter is told when a request begins, when it is over, and when the visit is.
func (v *visit) enter(state fasthttp.ConnState) {
	v.idle = state == fasthttp.StateIdle
	if v.answer != nil {
		v.conn.server.unsent.Leave(v.answer)
		v.answer = nil
	}
}

func (v *visit) Read(into []byte) (int, error) {
	switch {
	case v.hasFirst:
		v.hasFirst = false
		return copy(into, v.first[:]), nil
	case v.conn.server.closing.Err() != nil:
		return 0, io.EOF
	case v.idle && v.requests < regular:
		v.parked = true
		return 0, io.EOF
	}
	return v.conn.readData(v.Conn, into)
}

func (v *visit) Write(data []byte) (int, error) {
	if v.stream != nil {
		return len(data), nil
	}
	return v.Conn.Write(data)
}

// Close leaves that to serveHTTP1.
func (v *visit) Close() error { return nil }
