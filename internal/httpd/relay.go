package httpd

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"
)

// streamPatience is how long a stream's client may stay behind. Meanwhile its feed cannot
// notice that its key is revoked.
const streamPatience = 5 * time.Second

// Batch offers the Batcher a request that came to the Handler: by HTTP/2, say, or in chunks. So a route is
// written once. It reports false if the request was declined, and otherwise must be the last thing that
// the Handler does. The Batcher's fields replace any of the same names that the Handler has set.
func (s *Server) Batch(w http.ResponseWriter, r *http.Request, body []byte) bool {
	from, _ := connOf(r.Context())
	call := &relay{caller: caller{from}, ctx: r.Context(), changed: make(chan struct{}, 1)}
	request := &Request{Method: r.Method, Target: []byte(r.URL.RequestURI()), Body: body, fields: headerFields(r.Header)}
	if !s.take(request, call, from) {
		return false
	}
	s.flush()
	<-call.changed
	for line := range strings.Lines(call.header) {
		name, value, _ := strings.Cut(line, ":")
		w.Header().Set(name, strings.TrimSpace(value))
	}
	if call.wake != nil {
		detach(w, r, call.follow)
		return true
	}
	w.WriteHeader(call.status)
	w.Write(call.unsent)
	return true
}

type headerFields http.Header

func (h headerFields) PeekAll(name string) (values [][]byte) {
	for _, value := range h[name] {
		values = append(values, []byte(value))
	}
	return values
}

// A relay is a Call whose answer is written by the Handler's goroutine.
type relay struct {
	caller
	ctx     context.Context
	changed chan struct{}
	// These are set before changed is first signalled.
	status int
	header string
	wake   func()

	mu     sync.Mutex
	unsent []byte
	flow   Flow
	ended  bool
}

func (r *relay) Context() context.Context { return r.ctx }
func (r *relay) Flow() Flow               { return r.Send(nil) }

func (r *relay) Answer(status int, header, body []byte) {
	r.status, r.header, r.unsent = status, string(header), append([]byte(nil), body...)
	r.signal()
}

func (r *relay) Stream(header, first []byte, wake func()) Flow {
	r.header, r.wake = string(header), wake
	defer r.signal()
	return r.Send(first)
}

func (r *relay) Send(data []byte) Flow {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(data) > 0 && r.flow != Gone {
		if len(r.unsent) > 0 || len(data) > SmallBody { // One small piece is most likely on its way at once.
			r.flow = Behind
		}
		r.unsent = append(r.unsent, data...)
		r.signal()
	}
	return r.flow
}

func (r *relay) End() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = true
	r.signal()
}

func (r *relay) signal() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *relay) follow(ctx context.Context, send func([]byte, time.Duration) error) {
	defer r.setFlow(Gone)
	for {
		r.mu.Lock()
		data, ended := r.unsent, r.ended
		r.unsent = nil
		r.mu.Unlock()
		if send(data, streamPatience) != nil || ended {
			return
		}
		r.setFlow(Flowing)
		select {
		case <-r.changed:
		case <-ctx.Done():
			return
		}
	}
}

func (r *relay) setFlow(flow Flow) {
	r.mu.Lock()
	changes := r.flow != flow && (flow == Gone || len(r.unsent) == 0)
	if changes {
		r.flow = flow
	}
	ended := r.ended
	r.mu.Unlock()
	if changes && !ended {
		r.wake()
	}
}
