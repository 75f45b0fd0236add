package httpd

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"
)

// A follower writes an answer that may go on for days, and returns when ctx ends or send
// fails. Each send is flushed, and fails if the client has not taken it within the timeout.
type follower func(ctx context.Context, send func(data []byte, timeout time.Duration) error)

// detach has the rest of an answer written by follow, and must be the last thing that a
// Handler does. Over HTTP/1.1 it returns at once, so that the answer keeps nothing of
// its request: follow must not use r or w. It is always called, exactly once.
func detach(w http.ResponseWriter, r *http.Request, follow follower) {
	if e, ok := w.(*exchange); ok {
		e.beginStream().detached = follow
		return
	}
	c, _ := connOf(r.Context())
	controller := http.NewResponseController(w)
	defer func() { controller.SetWriteDeadline(time.Now().Add(Stall)) }() // for the last frame
	follow(r.Context(), func(data []byte, timeout time.Duration) error {
		c.lease.touch()
		controller.SetWriteDeadline(time.Now().Add(timeout))
		defer controller.SetWriteDeadline(time.Time{}) // It resets the stream even if nothing is being written.
		if _, err := w.Write(data); err != nil {
			return err
		}
		return controller.Flush()
	})
}

// A stream is an HTTP/1.1 answer of unknown length, and its connection's last.
type stream struct {
	lease *lease
	// head goes with the first piece.
	head     []byte
	chunked  bool // unless the client speaks HTTP/1.0
	headOnly bool // if it asked by HEAD
	detached follower
}

func (e *exchange) beginStream() *stream {
	e.copyHead()
	s := &stream{lease: e.visit.lease, chunked: e.fast.Request.Header.IsHTTP11(), headOnly: e.fast.IsHead()}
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
	c := s.lease.conn
	defer s.lease.Close()
	defer func() {
		if cause := recover(); cause != nil {
			c.abort(cause)
		}
	}()
	s.lease.beginDetached()
	s.detached(c.ctx, func(data []byte, timeout time.Duration) error {
		s.lease.SetWriteDeadline(time.Now().Add(timeout))
		return s.send(data)
	})
	s.finish()
	s.lease.closeWrite()
}

func (l *lease) beginDetached() {
	c := l.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	l.isDetached = true
	c.beginStream()
}

// beginStream keeps a connection from being evicted for a newcomer.
func (c *conn) beginStream() {
	c.loop.server.connections.Pin(c.permit, c.loop.server.mostPinned)
	if c.hungUp {
		c.heedHangUp()
	}
}

// send makes one write of a piece and its framing. For HEAD it fails, so that no more is made.
func (s *stream) send(data []byte) error {
	if s.headOnly {
		return cmp.Or(s.write(s.takeHead()), http.ErrBodyNotAllowed)
	}
	text := newPiece().add(s.takeHead())
	defer text.recycle()
	if s.chunked {
		return s.write(text.addChunk(data).bytes)
	}
	return s.write(text.add(data).bytes)
}

// finish tells the client that the answer is whole. After a failed write, the lease writes no more.
func (s *stream) finish() {
	last := s.takeHead()
	if s.chunked && !s.headOnly {
		last = append(last, lastChunk...)
	}
	_ = s.write(last) // Nobody is left to tell.
}

func (s *stream) takeHead() []byte {
	head := s.head
	s.head = nil
	return head
}

func (s *stream) write(piece []byte) error {
	s.lease.touch()
	_, err := s.lease.conn.whileUnsent(piece, s.lease.Write)
	return err
}
