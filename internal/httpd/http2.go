package httpd

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
)

// maxStreams is for one connection, and fits within maxBusy.
const maxStreams = 8192

func (s *Server) newHTTP2() *http.Server {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true) // It is given frames, which are above TLS.
	return &http.Server{
		Handler:     http.HandlerFunc(s.serveStream),
		ConnContext: func(_ context.Context, c net.Conn) context.Context { return c.(*frames).conn.ctx },
		Protocols:   protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, WriteByteTimeout: Stall,
			MaxReceiveBufferPerConnection: receiveWindow,
		},
		MaxHeaderBytes: maxHeadBytes,
		ReadTimeout:    Stall, WriteTimeout: Stall,
		// Its own timer would keep a connection in memory after it has closed, so frames has one.
		IdleTimeout: -1,
		ErrorLog:    slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
	}
}

// serveStream counts a request until its stream has ended. That is after the
// Handler has returned, when the client has taken the last frame.
func (s *Server) serveStream(w http.ResponseWriter, r *http.Request) {
	from, _ := connOf(r.Context())
	frames := from.lease.frames
	frames.arrive()
	frames.touch()
	defer afterStream(w, frames.depart)
	r.Body = &countedBody{r.Body, frames, r.Context()}
	counted := &countedWriter{w, from, r.Body}
	s.config.Handler.ServeHTTP(counted, r)
	counted.FlushError() // That lets go of the body, which would otherwise wait with the answer.
}

// afterStream calls ended once net/http has closed the stream. The request's context ends too soon to tell.
func afterStream(w http.ResponseWriter, ended func()) {
	closed := w.(interface{ CloseNotify() <-chan bool }).CloseNotify()
	go func() {
		<-closed
		ended()
	}()
}

// giveToHTTP2 lends a connection for good. It needs the lock.
func (c *conn) giveToHTTP2() {
	s, l := c.loop.server, c.newLease(http2Bytes)
	l.frames = newFrames(l)
	go func() {
		select {
		case s.toHTTP2.conns <- l.frames:
		case <-s.closing.Done():
			l.frames.Close()
		}
	}()
}

// A countedBody tells its connection what is read after its stream has ended.
type countedBody struct {
	io.ReadCloser
	from   *frames
	stream context.Context
}

func (b *countedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if b.stream.Err() != nil {
		b.from.readAfterReset(n)
	}
	return n, err
}

// A countedWriter counts what it has been given until the client has taken it. An answer
// also ends the request's body, of which net/http would otherwise keep a megabyte meanwhile.
type countedWriter struct {
	http.ResponseWriter
	to   *conn
	body io.Closer
}

func (w *countedWriter) Write(data []byte) (int, error) {
	w.body.Close()
	return w.to.whileUnsent(data, w.ResponseWriter.Write)
}

func (w *countedWriter) FlushError() error {
	w.body.Close()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap is for http.ResponseController.
func (w *countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// A handOver is the listener by which net/http gets its connections.
type handOver struct {
	conns   chan net.Conn
	closing context.Context
}

func (l handOver) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closing.Done():
		return nil, net.ErrClosed
	}
}

func (handOver) Close() error   { return nil }
func (handOver) Addr() net.Addr { return &net.TCPAddr{} }
