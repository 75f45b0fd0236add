package poller

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// readAhead holds a hello.
const readAhead = 4 << 10

// A pumped is a Socket made of any net.Conn. One goroutine reads a little ahead, and another makes each write.
type pumped struct {
	source *portable
	conn   net.Conn

	mu          sync.Mutex
	emptied     sync.Cond
	token       Token
	watched     bool
	closed      bool
	hasBeenRead bool
	unread      []byte
	readErr     error
	writing     bool
	written     int // and not yet reported
	writeErr    error
}

func newPumped(source *portable, conn net.Conn) *pumped {
	p := &pumped{source: source, conn: conn}
	p.emptied.L = &p.mu
	return p
}

// Watch starts the reading, so nothing has come before it.
func (p *pumped) Watch(token Token, _ bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.watched {
		p.token, p.watched = token, true
		go p.pump()
	}
	return nil
}

// pump waits until its bytes are taken, except before the first Read: whoever only peeks may be waiting for the rest of a hello.
func (p *pumped) pump() {
	room := make([]byte, readAhead)
	for goOn := true; goOn; {
		n, err := p.conn.Read(room)
		p.mu.Lock()
		p.unread, p.readErr = append(p.unread, room[:n]...), err
		p.source.post(Event{Token: p.token, Readable: true, HungUp: err != nil})
		for len(p.unread) > 0 && !p.closed && (p.hasBeenRead || len(p.unread) >= readAhead) {
			p.emptied.Wait()
		}
		goOn = err == nil && !p.closed
		p.mu.Unlock()
	}
}

func (p *pumped) Peek(into []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(p.unread) > 0:
		return copy(into, p.unread), nil
	case p.readErr != nil:
		return 0, p.readErr
	}
	return 0, ErrWouldWait
}

func (p *pumped) Read(into []byte) (int, error) {
	n, err := p.Peek(into)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unread, p.hasBeenRead = p.unread[n:], true
	p.emptied.Signal()
	return n, err
}

// Write reports bytes as taken only once the net.Conn has taken them. It needs Watch to have been called.
func (p *pumped) Write(data []byte) (n int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, p.written = p.written, 0
	if p.writeErr != nil || n == len(data) {
		return n, p.writeErr
	}
	if !p.writing {
		p.writing = true
		go p.write(bytes.Clone(data[n:]))
	}
	return n, ErrWouldWait
}

func (p *pumped) write(data []byte) {
	n, err := p.conn.Write(data)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writing, p.written, p.writeErr = false, n, err
	p.source.post(Event{Token: p.token, Writable: true})
}

func (p *pumped) Age() time.Duration { return 0 }

func (p *pumped) HasHungUp() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.readErr != nil
}

func (p *pumped) CloseWrite() {
	if half, ok := p.conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // If it fails, so will the next Read.
	}
}

func (p *pumped) Close() {
	p.mu.Lock()
	p.closed = true
	p.emptied.Signal()
	p.mu.Unlock()
	p.conn.Close()
}
