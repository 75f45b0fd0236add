package localnet

import (
	"net"
	"sync"
	"sync/atomic"
)

// A path is one direction between two nodes or two regions. While it is cut,
// what is sent along it vanishes and the sender is not told.
type path struct {
	cut atomic.Bool

	mu sync.Mutex
	// holed holds the connections that have lost bytes. They can never carry
	// anything again, so healing closes them and their owners dial afresh.
	holed map[net.Conn]struct{}
}

func (p *path) heal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cut.Store(false)
	for conn := range p.holed {
		conn.Close()
	}
	p.holed = nil
}

// swallow reports whether the path is cut, and if so notes that conn has a hole.
func (p *path) swallow(conn net.Conn) bool {
	if !p.cut.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.cut.Load() {
		return false
	}
	if p.holed == nil {
		p.holed = map[net.Conn]struct{}{}
	}
	p.holed[conn] = struct{}{}
	return true
}

// carry copies until either end closes, and then closes both.
func (p *path) carry(from, to net.Conn) {
	defer func() {
		from.Close()
		to.Close()
		p.mu.Lock()
		delete(p.holed, from)
		p.mu.Unlock()
	}()
	buffer := make([]byte, 32<<10)
	holed := false
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if holed = holed || p.swallow(from); holed {
			continue
		}
		if _, err := to.Write(buffer[:n]); err != nil {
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
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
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
	}()
	return listener, nil
}
