package client

import (
	"net/http"
	"sync"
	"time"
)

const (
	maxWarm    = 1024 // connections in a pool
	maxDialing = 4    // at once
	warmAfter  = 32   // requests; a client that makes fewer needs only one connection
	// dialEvery spaces handshakes. Each costs the node ten payments, and a pool
	// runs dry just when the node has fallen behind.
	dialEvery = 10 * time.Millisecond
)

// A pool keeps HTTP/1.1 connections to one node, and grows when it is found empty.
type pool struct {
	connect func() (*http.ClientConn, error)

	mu      sync.Mutex
	idle    []*http.ClientConn
	warm    int // idle, in use, or being dialled
	misses  int
	dialing int
	dialled time.Time
	closed  bool
}

// take returns nil if no connection is idle.
func (p *pool) take() *http.ClientConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		conn := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if conn.Err() == nil {
			return conn
		}
		p.warm--
	}
	p.misses++
	if p.misses > warmAfter && p.warm < maxWarm && p.dialing < maxDialing && time.Since(p.dialled) >= dialEvery && !p.closed {
		p.warm, p.dialing, p.dialled = p.warm+1, p.dialing+1, time.Now()
		go p.dial()
	}
	return nil
}

func (p *pool) dial() {
	conn, err := p.connect()
	if err == nil {
		p.giveBack(conn)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dialing--
	if err != nil {
		p.warm, p.misses = p.warm-1, 0
	}
}

func (p *pool) giveBack(conn *http.ClientConn) {
	p.mu.Lock()
	keep := !p.closed && conn.Available() > 0
	if keep {
		p.idle = append(p.idle, conn)
	} else {
		p.warm--
	}
	p.mu.Unlock()
	if !keep {
		conn.Close()
	}
}

func (p *pool) close() {
	p.mu.Lock()
	idle := p.idle
	p.idle, p.closed = nil, true
	p.mu.Unlock()
	for _, conn := range idle {
		conn.Close()
	}
}
