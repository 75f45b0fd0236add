package httpd

import (
	"context"
	"sync"
)

// A lifetime gives a connection a context only while something is being done for it. A context
// is six small objects, and idle connections' objects are most of a garbage collection's work.
type lifetime struct {
	mu     sync.Mutex
	ctx    context.Context // nil while the connection rests
	cancel context.CancelFunc
	ended  bool
}

type connKey struct{}

// context returns one that leads back to the connection, and ends when that is dropped or parked.
func (c *conn) context() context.Context {
	l := &c.lifetime
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx == nil {
		l.ctx, l.cancel = context.WithCancel(context.WithValue(context.Background(), connKey{}, c))
	}
	if l.ended {
		l.cancel()
	}
	return l.ctx
}

// rest ends the present context, if there is one.
func (l *lifetime) rest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx != nil {
		l.cancel()
	}
	l.ctx, l.cancel = nil, nil
}

// end ends all later ones too.
func (l *lifetime) end() {
	l.mu.Lock()
	l.ended = true
	l.mu.Unlock()
	l.rest()
}
