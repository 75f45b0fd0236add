package links

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
)

const (
	localDelay     = time.Millisecond
	satelliteDelay = 300 * time.Millisecond
	// noticeAfter stands for the time that TCP takes to give up on a link that has gone.
	noticeAfter = 6 * time.Second
)

// An edge is two regions, the lower first.
type edge [2]charter.RegionID

func between(a, b charter.RegionID) edge { return edge{min(a, b), max(a, b)} }

// A network has links that open and close without a word. Within a region it never fails.
type network struct {
	mu        sync.Mutex
	regionOf  map[string]charter.RegionID
	listeners map[string]*listener
	windows   map[edge]chan struct{} // each is closed with its link
	// dishes, if set, has one for each region. Without them a link has no limit, and loses nothing.
	dishes map[charter.RegionID]*dish
	// dialled, if set, is told of each call between regions.
	dialled func(from, to charter.RegionID, address string)
}

func newNetwork() *network {
	return &network{regionOf: map[string]charter.RegionID{}, listeners: map[string]*listener{}, windows: map[edge]chan struct{}{}}
}

// openOnly leaves the calls on an edge that stays open as they are.
func (n *network) openOnly(edges ...edge) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for e, window := range n.windows {
		if !slices.Contains(edges, e) {
			close(window)
			delete(n.windows, e)
		}
	}
	for _, e := range edges {
		if n.windows[e] == nil {
			n.windows[e] = make(chan struct{})
		}
	}
}

// A port is the network as one region has it.
type port struct {
	*network
	region charter.RegionID
}

func (p port) Listen(address string) (net.Listener, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &listener{calls: make(chan net.Conn), closed: make(chan struct{})}
	p.regionOf[address], p.listeners[address] = p.region, l
	return l, nil
}

func (p port) Dial(ctx context.Context, address string) (net.Conn, error) {
	p.mu.Lock()
	called, region := p.listeners[address], p.regionOf[address]
	window := p.windows[between(p.region, region)]
	p.mu.Unlock()
	delay := satelliteDelay
	if region == p.region {
		delay = localDelay
	} else if window == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if region != p.region && p.dialled != nil {
		p.dialled(p.region, region, address)
	}
	near, far := newConn(window, delay), newConn(window, delay)
	near.other, far.other = far, near
	if region != p.region && p.dishes != nil {
		near.way, far.way = way{p.dishes[p.region], p.dishes[region]}, way{p.dishes[region], p.dishes[p.region]}
	}
	for _, end := range []*conn{near, far} {
		select {
		case <-end.carry(0):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case called.calls <- far:
		return near, nil
	case <-called.closed:
		return nil, syscall.ECONNREFUSED
	}
}

func pause(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type listener struct {
	calls  chan net.Conn
	closed chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case call := <-l.calls:
		return call, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { close(l.closed); return nil }
func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }

// A packet with no data ends its stream.
type packet struct {
	data    []byte
	arrived <-chan time.Time
}

// A conn loses what is in flight when its window closes, and fails a while later.
type conn struct {
	other  *conn
	window <-chan struct{}
	delay  time.Duration
	way    way

	incoming chan packet
	unread   []byte
	closed   chan struct{}
	closing  sync.Once
	deadline time.Time // of writes
}

func newConn(window <-chan struct{}, delay time.Duration) *conn {
	return &conn{window: window, delay: delay, incoming: make(chan packet, 256), closed: make(chan struct{})}
}

func (c *conn) Read(into []byte) (int, error) {
	if len(c.unread) == 0 {
		var next packet
		select {
		case next = <-c.incoming:
			c.await(next.arrived)
		case <-c.window:
		case <-c.closed:
		}
		switch {
		case isClosed(c.closed):
			return 0, net.ErrClosed
		case isClosed(c.window):
			c.await(time.After(noticeAfter))
			return 0, syscall.ETIMEDOUT
		case next.data == nil:
			return 0, io.EOF
		}
		c.unread = next.data
	}
	n := copy(into, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *conn) await(event <-chan time.Time) {
	select {
	case <-event:
	case <-c.closed:
	}
}

// carry says when so many bytes have reached the other end.
func (c *conn) carry(bytes int) <-chan time.Time {
	if c.way == (way{}) {
		return time.After(c.delay)
	}
	return c.way.carry(bytes, c.other.closed)
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (c *conn) Write(data []byte) (int, error) {
	if isClosed(c.closed) {
		return 0, net.ErrClosed
	}
	select {
	case c.other.incoming <- packet{slices.Clone(data), c.carry(len(data))}:
		return len(data), nil
	case <-c.closed:
		return 0, net.ErrClosed
	case <-time.After(time.Until(c.deadline)):
		return 0, os.ErrDeadlineExceeded
	}
}

func (c *conn) Close() error {
	c.closing.Do(func() {
		close(c.closed)
		go func() {
			select {
			case c.other.incoming <- packet{arrived: c.carry(0)}:
			case <-c.other.closed:
			}
		}()
	})
	return nil
}

func (c *conn) SetWriteDeadline(at time.Time) error { c.deadline = at; return nil }
func (c *conn) SetDeadline(time.Time) error         { panic("a courier sets no deadline on reads") }
func (c *conn) SetReadDeadline(time.Time) error     { panic("a courier sets no deadline on reads") }
func (c *conn) LocalAddr() net.Addr                 { return &net.TCPAddr{} }
func (c *conn) RemoteAddr() net.Addr                { return &net.TCPAddr{} }
