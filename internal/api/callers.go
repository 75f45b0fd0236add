package api

import (
	"context"
	"net"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/internal/lobby"
)

// A connection is one client's socket.
type connection struct {
	host lobby.Host
	seat *lobby.Seat[lobby.Host]
	// drop closes it at once. Nothing less frees what its requests hold: to reset
	// one stream of HTTP/2 takes a write, which the client need never read.
	drop func()
}

type (
	connectionKey struct{}
	returnedKey   struct{}
)

func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

func (s *Server) seatConnection(ctx context.Context, conn net.Conn) context.Context {
	// Closing the TLS layer could wait on the very client that is being evicted.
	socket := conn.(interface{ NetConn() net.Conn }).NetConn()
	ctx, cancel := context.WithCancel(ctx)
	c := &connection{host: lobby.HostOf(socket), drop: func() { socket.Close(); cancel() }}
	c.seat = s.connections.Enter(c.host, 1, c.drop)
	if _, ok := conn.(returned); ok {
		ctx = context.WithValue(ctx, returnedKey{}, true)
	}
	s.seated.Store(conn, c)
	return context.WithValue(ctx, connectionKey{}, c)
}

func (s *Server) unseatConnection(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	if c, ok := s.seated.LoadAndDelete(conn); ok {
		s.connections.Leave(c.(*connection).seat)
	}
}

// An answerWriter counts what it has been given until the client has taken it.
// Small writes are left out, since the limit on requests bounds them.
type answerWriter struct {
	http.ResponseWriter
	to     *connection
	unsent *lobby.Lobby[lobby.Host]
}

func (w *answerWriter) Write(data []byte) (int, error) {
	if len(data) > smallBody {
		seat := w.unsent.Enter(w.to.host, int64(len(data)), w.to.drop)
		defer w.unsent.Leave(seat)
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (w *answerWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

var longAgo = time.Unix(1, 0)

// interrupt fails whatever a request is waiting on its client for.
func interrupt(w http.ResponseWriter) {
	controller := http.NewResponseController(w)
	controller.SetReadDeadline(longAgo)
	controller.SetWriteDeadline(longAgo)
}
