package httpd

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A Follower writes an answer that may go on for days, and returns when ctx ends or send
// fails. Each send is flushed, and fails if the client has not taken it within the timeout.
type Follower func(ctx context.Context, send func(data []byte, timeout time.Duration) error)

// Detach has the rest of an answer written by follow, and must be the last thing that a
// Handler does. Over HTTP/1.1 it returns at once, so that the answer keeps nothing of
// its request: follow must not use r or w. It is always called, exactly once.
//
// Nor is such a connection evicted for a newcomer, so the Handler must limit them itself.
func Detach(w http.ResponseWriter, r *http.Request, follow Follower) {
	if e, ok := w.(*exchange); ok {
		e.beginStream().detached = follow
		return
	}
	c := r.Context().Value(connKey{}).(*conn)
	controller := http.NewResponseController(w)
	follow(r.Context(), func(data []byte, timeout time.Duration) error {
		c.touch()
		controller.SetWriteDeadline(time.Now().Add(timeout))
		if _, err := w.Write(data); err != nil {
			return err
		}
		return controller.Flush()
	})
}

// A stream is an HTTP/1.1 answer of unknown length, and its connection's last.
type stream struct {
	conn *conn
	// head goes with the first piece.
	head     []byte
	chunked  bool // unless the client speaks HTTP/1.0
	detached Follower
}

func (e *exchange) beginStream() *stream {
	e.copyHead()
	s := &stream{conn: e.visit.conn, chunked: e.fast.Request.Header.IsHTTP11()}
	head := &e.fast.Response.Header
	head.SetContentLength(untilClosed)
	if s.chunked {
		head.SetContentLength(chunked)
	}
	head.SetConnectionClose()
	s.head = slices.Clone(head.Header())
	e.visit.stream = s
	return s
}

func (s *stream) follow() {
	defer s.conn.Close()
	defer func() {
		if cause := recover(); cause != nil {
			s.conn.abort(cause)
		}
	}()
	s.conn.server.connections.Pin(s.conn.permit, s.conn.server.mostPinned)
	if parker := s.conn.parker; parker != nil {
		parker.OnHangUp(s.conn.drop) // Otherwise it takes two writes to find out.
	}
	s.detached(s.conn.ctx, func(data []byte, timeout time.Duration) error {
		s.conn.SetWriteDeadline(time.Now().Add(timeout))
		return s.send(data)
	})
	s.finish()
}

var pieces = sync.Pool{New: func() any { return new([]byte) }}

// send makes one write of a piece and its framing.
func (s *stream) send(data []byte) error {
	buffer := pieces.Get().(*[]byte)
	defer pieces.Put(buffer)
	piece := append((*buffer)[:0], s.takeHead()...)
	if s.chunked && len(data) > 0 {
		piece = strconv.AppendInt(piece, int64(len(data)), 16)
		piece = append(piece, "\r\n"...)
		piece = append(piece, data...)
		piece = append(piece, "\r\n"...)
	} else {
		piece = append(piece, data...)
	}
	*buffer = piece
	return s.write(piece)
}

// finish tells the client that the answer is whole. After a failed write, TLS writes no more.
func (s *stream) finish() {
	last := s.takeHead()
	if s.chunked {
		last = append(last, "0\r\n\r\n"...)
	}
	_ = s.write(last) // Nobody is left to tell.
}

func (s *stream) takeHead() []byte {
	head := s.head
	s.head = nil
	return head
}

func (s *stream) write(piece []byte) error {
	c := s.conn
	c.touch()
	_, err := c.whileUnsent(piece, c.tls.Write)
	return err
}
