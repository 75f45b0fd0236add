package httpd

import (
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// parting is how long a client has to read an answer to a request that it is still sending.
const parting = 500 * time.Millisecond

// A visit is an HTTP/1.1 connection as fasthttp sees it. When it falls idle it seems to end, so that
// fasthttp gives back all that it holds, and the connection goes back to the loop.
type visit struct {
	*lease
	idle   bool // between requests
	parked bool
	// stream is set once an answer has been written past fasthttp, whose own is then dropped.
	stream *stream
	// answer counts a large one for as long as fasthttp holds it.
	answer *fair.Permit[fair.Host]
}

func (s *Server) newHTTP1() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:        s.exchange,
		HeaderReceived: spoilIfFaulty,
		ErrorHandler:   refuseUnreadable,
		ConnState:      func(c net.Conn, state fasthttp.ConnState) { c.(*visit).enter(state) },
		Logger:         slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
		ReadTimeout:    headTime, WriteTimeout: Stall,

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

// lend has the Handler answer what the connection has brought. It needs the lock.
func (c *conn) lend() {
	l := c.newLease(visitBytes)
	l.visit.lease = l
	c.loop.server.workers.run(l.visit.serve)
}

func (v *visit) serve() {
	_ = v.conn.loop.server.http1.ServeConn(v) // It has answered whatever it could not read.
	if v.parked {
		v.end(false)
		return
	}
	v.hold(0)
	if v.stream != nil && v.stream.detached != nil {
		go v.stream.follow() // A new goroutine's stack is still small.
	} else {
		go v.part()
	}
}

// part closes a connection that has just been answered. To close it with some of the
// request unread would reset it, and the client might never see the answer.
func (v *visit) part() {
	defer v.lease.Close()
	if v.closeWrite() {
		v.SetReadDeadline(time.Now().Add(parting))
		io.CopyN(io.Discard, v.lease, 1<<20)
	}
}

func (v *visit) countAnswer(bytes int) {
	if c := v.conn; bytes > SmallBody {
		v.answer = c.loop.server.unsent.Enter(c.host, int64(bytes), c.drop)
	}
}

// enter is told when a request begins, when it is over, and when the visit is.
func (v *visit) enter(state fasthttp.ConnState) {
	v.idle = state == fasthttp.StateIdle
	if v.answer != nil {
		v.conn.loop.server.unsent.Leave(v.answer)
		v.answer = nil
	}
}

func (v *visit) Read(into []byte) (int, error) {
	if v.idle && !v.hasData() {
		v.parked = true
		return 0, io.EOF
	}
	return v.lease.Read(into)
}

func (v *visit) Write(data []byte) (int, error) {
	if v.stream != nil {
		return len(data), nil
	}
	return v.lease.Write(data)
}

// Close leaves that to serve.
func (v *visit) Close() error { return nil }
