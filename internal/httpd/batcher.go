package httpd

import (
	"context"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// A Batcher answers the routes that phones and tills use, so that all the requests of one beat
// can share their work. Its methods are called one at a time, and every connection waits meanwhile.
// So they must not wait for a disk, a peer or a turn, nor compute for long: that is for [Server.Go].
type Batcher interface {
	// Take reports whether it will answer a request, which otherwise goes to the Handler. It is offered
	// each plain request of HTTP/1.1 with a small body, and whatever the Handler gives to [Server.Batch].
	// It must copy what it keeps of the Request, and leave the Call's answer until it has returned.
	Take(*Request, Call) bool
	// Flush follows the last request of a beat in which any was taken.
	Flush()
}

// A Request has come whole.
type Request struct {
	Method string
	// Target is the path and the query as they were sent, with nothing unescaped or checked.
	Target []byte
	Body   []byte
	fields interface{ PeekAll(name string) [][]byte }
}

// Header returns the first value of a field, or nil. The name is in canonical form.
func (r *Request) Header(name string) []byte {
	if values := r.Headers(name); len(values) > 0 {
		return values[0]
	}
	return nil
}

// Headers returns every value of a field, even an empty one. The list lasts until the next call.
func (r *Request) Headers(name string) [][]byte { return r.fields.PeekAll(name) }

// A Call is the way back to whoever sent a request. Any goroutine may use it, and no method waits
// or keeps the bytes that it is given. It must get exactly one Answer, or one Stream and then one End,
// even if its client has gone. A header is whole lines, each "Name: value\r\n". The server adds
// Date and the framing.
type Call interface {
	Host() fair.Host
	// Context ends once nobody is left to answer. It is made when it is first asked for.
	Context() context.Context

	// ClaimUrgency reports whether the request may go ahead of handshakes. Only a connection's
	// first two claims succeed, so that it gains little more than its own handshake waited for.
	ClaimUrgency() bool
	// ExpectMore says, before the answer, that another request is likely to follow within seconds. Leave waits for that.
	ExpectMore()
	// ExpectNoMore says, before the answer, that the request is likely its connection's last. If so
	// the connection is closed soon, and before any other when room is short.
	ExpectNoMore()
	// Refund is as the function of that name.
	Refund()

	Answer(status int, header, body []byte)

	// Stream begins an answer of status 200 that may go on for days. No newcomer evicts such
	// a connection, so the Batcher must limit them itself. Wake is called when the client has gone, and when it has caught up after being
	// behind. Wake may run under any of the server's locks, even within Stream or Send: it must not
	// wait or use the server, and whoever holds a lock that it takes must not use the server either.
	Stream(header, first []byte, wake func()) Flow
	// Send adds to the stream. A client that stays behind for five seconds is dropped.
	Send(data []byte) Flow
	// Flow is what a Send of nothing would return.
	Flow() Flow
	// End finishes the stream, and closes the connection once the client has taken the rest.
	End()
}

// A Flow says how a stream's client is keeping up.
type Flow uint8

const (
	Flowing Flow = iota
	// Behind means that bytes are waiting for the client. Send no more until woken.
	Behind
	Gone
)

// Go runs a task on a goroutine whose stack has grown already.
func (s *Server) Go(task func()) { s.workers.run(task) }

// take treats a panic as one of the Handler's.
func (s *Server) take(request *Request, call Call, from *conn) (taken bool) {
	s.batching.Lock()
	defer s.batching.Unlock()
	defer func() {
		if cause := recover(); cause != nil {
			from.abort(cause)
		}
	}()
	return s.config.Batcher.Take(request, call)
}

func (s *Server) flush() {
	s.batching.Lock()
	defer s.batching.Unlock()
	s.config.Batcher.Flush()
}
