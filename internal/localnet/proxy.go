package localnet

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A path is one direction between two nodes or two regions. While it is cut,
// what is sent along it vanishes and the sender is not told.
type path struct {
	cut   atomic.Bool
	delay atomic.Int64 // a time.Duration

	mu sync.Mutex
	// open maps each connection to whether it has lost bytes. One that has can
	// never carry anything again, so healing closes it and its owner dials afresh.
	open map[net.Conn]bool
}

func (p *path) heal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cut.Store(false)
	for conn, holed := range p.open {
		if holed {
			conn.Close()
		}
	}
}

func (p *path) hangUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for conn := range p.open {
		conn.Close()
	}
}

// swallow notes a connection, and reports whether its bytes are to be lost.
func (p *path) swallow(conn net.Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil {
		p.open = map[net.Conn]bool{}
	}
	p.open[conn] = p.open[conn] || p.cut.Load()
	return p.open[conn]
}

// carry copies until either end closes, and then closes both.
func (p *path) carry(from, to net.Conn) {
	defer func() {
		from.Close()
		to.Close()
		p.mu.Lock()
		delete(p.open, from)
		p.mu.Unlock()
	}()
	line := delayLine{to: to}
	defer line.flush()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if p.swallow(from) {
			continue
		}
		if err := line.write(buffer[:n], time.Duration(p.delay.Load())); err != nil {
			return
		}
	}
}

// proxy forwards connections to target: requests along out, replies along back.
// Closing the listener stops new connections; the others end with their nodes.
func proxy(target string, out, back *path) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go forwardCalls(listener, target, out, back)
	return listener, nil
}

// forwardCalls outlasts a shortage of descriptors. To give up would be a cut that
// nobody asked for, and that no healing undoes.
func forwardCalls(listener net.Listener, target string, out, back *path) {
	for {
		near, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				return
			}
			go back.carry(far, near)
			out.carry(near, far)
		}()
	}
}
