package httpd

import (
	"context"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

// A conn is one client's connection. As a net.Conn it is the socket, beneath TLS.
type conn struct {
	net.Conn
	parker poller.Parker // the socket again, if it is one
	server *Server
	tls    session
	host   fair.Host
	permit *fair.Permit[fair.Host]

	// ctx ends when the connection does, and leads back to it.
	ctx    context.Context
	cancel context.CancelFunc
	// ignoreShutdown stops Shutdown from interrupting reads.
	ignoreShutdown func() bool
	closed         atomic.Bool

	// owed is how much of its allowance it has used: see yield.go.
	owed      atomic.Int64
	exempt    atomic.Bool
	urgencies atomic.Int64 // claimed

	footprint   footprint
	keyExchange keyExchange
	visit       visit   // if it speaks HTTP/1.1
	frames      *frames // if it speaks HTTP/2
}

type connKey struct{}

func (s *Server) newConn(socket net.Conn, host fair.Host) *conn {
	c := &conn{Conn: socket, server: s, host: host}
	c.parker, _ = socket.(poller.Parker)
	c.tls = c.newSession()
	c.ctx, c.cancel = context.WithCancel(context.WithValue(context.Background(), connKey{}, c))
	c.permit = s.connections.Enter(c.host, 1, c.drop)
	c.ignoreShutdown = context.AfterFunc(s.closing, func() { socket.SetReadDeadline(longAgo) })
	s.open.Add(1)
	return c
}

var longAgo = time.Unix(1, 0)

// HostOf returns the host that a request's context came from.
func HostOf(ctx context.Context) (host fair.Host) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		host = c.host
	}
	return host
}

// touch makes the connection the last of its host's to be evicted.
func (c *conn) touch() {
	c.server.connections.Touch(c.permit)
	c.footprint.mu.Lock()
	defer c.footprint.mu.Unlock()
	c.weigh()
}

// drop fails all that waits on the connection, and whoever is serving it then calls
// Close. Nothing less frees what its requests hold: to reset one stream of HTTP/2
// takes a write, which the client need never read.
func (c *conn) drop() {
	c.Conn.Close()
	c.cancel()
}

// Close may be called more than once.
func (c *conn) Close() error {
	if c.closed.CompareAndSwap(false, true) {
		c.drop()
		c.ignoreShutdown()
		c.hold(0)
		c.server.connections.Leave(c.permit)
		c.server.open.Done()
	}
	return nil
}

// abort ends a connection whose Handler has panicked, as net/http does.
func (c *conn) abort(cause any) {
	c.drop()
	if cause != http.ErrAbortHandler {
		c.server.config.Log.Error("a request panicked", "cause", cause, "stack", string(debug.Stack()))
	}
}

// allowRead sets the deadline for reads. It reports false if the server is closing,
// since then the new deadline may have undone the one that interrupts them.
func (c *conn) allowRead(wait time.Duration) bool {
	c.SetReadDeadline(time.Now().Add(wait))
	return c.server.closing.Err() == nil
}

// whileUnsent counts what write is given until the client has taken it.
func (c *conn) whileUnsent(data []byte, write func([]byte) (int, error)) (int, error) {
	if len(data) > SmallBody {
		unsent := c.server.unsent
		defer unsent.Leave(unsent.Enter(c.host, int64(len(data)), c.drop))
	}
	return write(data)
}
