package client

import (
	"container/list"
	"context"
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

	// ample connections keep a node busy, if it is near. A pool that has fewer, and
	// has turned away as many requests that are still unanswered, grows hurry times as fast.
	ample = 256
	hurry = 8
	// requestTime is less than any node takes for a request, by which its distance is judged.
	requestTime = 50 * time.Microsecond
	// maxWait bounds the wait for a connection, in case all have been cut, or serve slow requests.
	maxWait = 500 * time.Millisecond
)

// A pool keeps HTTP/1.1 connections to one node, and grows when it is found empty.
//
// If all are in use and they are enough to keep the node busy, a request waits for one. Sent by
// HTTP/2 it would only wait at the node, and cost it twice as much just when it has the least to spare.
type pool struct {
	connect func() (*http.ClientConn, error)

	mu      sync.Mutex
	idle    []*http.ClientConn
	line    list.List // of each waiting request's chan *http.ClientConn
	warm    int       // idle, in use, or being dialled
	without int       // requests that are under way without one
	misses  int
	dialing int
	dialled time.Time
	fastest time.Duration // of its exchanges
	closed  bool
}

// take returns nil if the request should go without. Either way giveBack must follow.
func (p *pool) take(ctx context.Context) *http.ClientConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	conn := p.takeIdle()
	if conn == nil {
		p.grow()
		if p.fillsNode() {
			conn = p.wait(ctx)
		}
	}
	if conn == nil {
		p.without++
	}
	return conn
}

func (p *pool) takeIdle() *http.ClientConn {
	for len(p.idle) > 0 {
		conn := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if conn.Err() == nil {
			return conn
		}
		p.warm--
	}
	return nil
}

func (p *pool) fillsNode() bool {
	return !p.closed && p.warm >= ample && p.fastest <= time.Duration(p.warm)*requestTime
}

// wait lets go of the lock meanwhile.
func (p *pool) wait(ctx context.Context) (conn *http.ClientConn) {
	handed := make(chan *http.ClientConn, 1)
	place := p.line.PushBack(handed)
	p.mu.Unlock()
	overdue := time.NewTimer(maxWait)
	defer overdue.Stop()
	select {
	case conn = <-handed:
	case <-overdue.C:
	case <-ctx.Done():
	}
	p.mu.Lock()
	p.line.Remove(place)
	if len(handed) > 0 {
		conn = <-handed
	}
	return conn
}

// handOn ends the longest wait.
func (p *pool) handOn(conn *http.ClientConn) {
	p.line.Remove(p.line.Front()).(chan *http.ClientConn) <- conn
}

func (p *pool) grow() {
	speed := 1
	if p.warm < ample && p.without >= ample {
		speed = hurry
	}
	p.misses++
	due := p.dialing < maxDialing*speed && time.Since(p.dialled) >= dialEvery/time.Duration(speed)
	if due && p.misses > warmAfter && p.warm < maxWarm && !p.closed {
		p.warm++
		p.dialing++
		p.dialled = time.Now()
		go p.dial()
	}
}

func (p *pool) dial() {
	conn, err := p.connect()
	if err == nil {
		p.keep(conn)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dialing--
	if err != nil {
		p.misses = 0
		p.shrink()
	}
}

// giveBack takes whatever take returned, and how long the request then took.
func (p *pool) giveBack(conn *http.ClientConn, took time.Duration, answered bool) {
	p.mu.Lock()
	if answered && (p.fastest == 0 || took < p.fastest) {
		p.fastest = took
	}
	if conn == nil {
		p.without--
	}
	p.mu.Unlock()
	if conn != nil {
		p.keep(conn)
	}
}

func (p *pool) keep(conn *http.ClientConn) {
	p.mu.Lock()
	usable := !p.closed && conn.Available() > 0
	switch {
	case !usable:
		p.shrink()
	case p.line.Len() > 0:
		p.handOn(conn)
	default:
		p.idle = append(p.idle, conn)
	}
	p.mu.Unlock()
	if !usable {
		conn.Close()
	}
}

// shrink notes that a connection has gone, and sends away those who should wait no longer.
func (p *pool) shrink() {
	p.warm--
	for p.line.Len() > 0 && !p.fillsNode() {
		p.handOn(nil)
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
