package phone

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// A browser holds one device's connections. It never closes an idle one: like
// Chromium, it leaves that to the node.
type browser struct {
	site *Site
	from source

	handshakes atomic.Int32
	// lostOrders counts those that left and got no answer, and so may have been applied.
	lostOrders atomic.Int32
	starved    atomic.Bool
}

// A door is one origin by which a page can reach its region, and its pool of connections.
// With HTTP/2 every request shares one. With HTTP/1.1 a request that finds all in use
// opens another, and then takes whichever is ready first.
type door struct {
	// host has a port. nodes are those that it resolves to, in the order tried.
	host  string
	nodes []int

	mu      sync.Mutex
	free    []connection
	waiting []chan grant
	dialing int
}

// A connection speaks one of the protocols.
type connection interface {
	// reserve takes it for a request, and reports false if the node has closed it.
	reserve() bool
	// rest gives it up again. It must be called before the next reserve.
	rest()
	// shared means that it carries many requests at once.
	shared() bool
	// roundTrip returns errStale if it had worked before, and turns out to be closed.
	// It calls done if an unshared connection can carry another request.
	roundTrip(ctx context.Context, r request, done func()) (*http.Response, error)
	node() int
}

var errStale = errors.New("the node had closed the connection")

type request struct {
	method, host, path string
	header             http.Header
	body               []byte
}

// A grant is the end of a wait for a connection.
type grant struct {
	connection
	err error
}

// fetch sends a request, and returns the node that had it. Like Chromium, it tries again
// unasked if a connection that had worked before turns out to be closed. Ending ctx
// abandons the request or its body, which with HTTP/1.1 closes the connection.
func (b *browser) fetch(ctx context.Context, d *door, method, path string, header http.Header, body []byte) (*http.Response, int, error) {
	for {
		c, err := b.connect(ctx, d)
		if err != nil {
			return nil, d.nodes[0], err
		}
		response, err := c.roundTrip(ctx, request{method, d.host, path, header, body}, func() { d.release(c) })
		if err != nil && body != nil {
			b.lostOrders.Add(1)
		}
		if !errors.Is(err, errStale) {
			return response, c.node(), err
		}
	}
}

// connect reserves a connection. A dial outlasts the request that began it.
func (b *browser) connect(ctx context.Context, d *door) (connection, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	d.mu.Lock()
	if c := d.takeFree(); c != nil {
		d.mu.Unlock()
		return c, nil
	}
	granted := make(chan grant, 1)
	d.waiting = append(d.waiting, granted)
	if d.dialing < b.dialsWanted(d) {
		d.dialing++
		go b.dial(d)
	}
	d.mu.Unlock()

	select {
	case g := <-granted:
		return g.connection, g.err
	case <-ctx.Done():
		d.withdraw(granted)
		return nil, ctx.Err()
	}
}

// dialsWanted is one for each waiting request, unless the site is known to speak HTTP/2.
func (b *browser) dialsWanted(d *door) int {
	if b.site.speaksHTTP2.Load() {
		return min(1, len(d.waiting))
	}
	return len(d.waiting)
}

// dial tries each of a door's nodes in turn, until one does not refuse.
func (b *browser) dial(d *door) {
	var fresh connection
	var err error
	for _, node := range d.nodes {
		fresh, err = b.site.dial(b.from, d.host, node)
		if !errors.Is(err, syscall.ECONNREFUSED) {
			break
		}
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EADDRINUSE) {
		b.starved.Store(true)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dialing--
	if err == nil {
		b.handshakes.Add(1)
		d.offer(fresh)
		return
	}
	for len(d.waiting) > d.dialing { // Those that no other dial can serve fail with this one.
		d.grantFirst(grant{err: err})
	}
}

func (d *door) takeFree() connection {
	for len(d.free) > 0 {
		last := len(d.free) - 1
		c := d.free[last]
		usable := c.reserve()
		if !usable || !c.shared() {
			d.free = slices.Delete(d.free, last, last+1)
		}
		if usable {
			return c
		}
	}
	return nil
}

// offer gives a reserved connection to those who wait, or keeps it for the next request.
func (d *door) offer(c connection) {
	for len(d.waiting) > 0 {
		d.grantFirst(grant{connection: c})
		if !c.shared() {
			return
		}
	}
	c.rest()
	d.free = append(d.free, c)
}

func (d *door) grantFirst(g grant) {
	d.waiting[0] <- g
	d.waiting = d.waiting[1:]
}

func (d *door) release(c connection) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.offer(c)
}

// withdraw ends a wait, and passes on any connection that came just too late.
func (d *door) withdraw(granted chan grant) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = slices.DeleteFunc(d.waiting, func(other chan grant) bool { return other == granted })
	select {
	case g := <-granted:
		if g.err == nil && !g.shared() {
			d.offer(g.connection)
		}
	default:
	}
}

// chromium is what that browser adds to a fetch, as it spells it. A node must read it all.
var chromium = http.Header{
	"Accept":             {"*/*"},
	"Accept-Encoding":    {"gzip, deflate, br, zstd"},
	"Accept-Language":    {"en-GB,en;q=0.9"},
	"Priority":           {"u=1, i"},
	"sec-ch-ua":          {`"Not:A-Brand";v="8", "Chromium";v="156"`},
	"sec-ch-ua-mobile":   {"?1"},
	"sec-ch-ua-platform": {`"Android"`},
	"Sec-Fetch-Dest":     {"empty"},
	"Sec-Fetch-Mode":     {"cors"},
	"Sec-Fetch-Site":     {"same-origin"},
	"User-Agent":         {"Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Mobile Safari/537.36"},
}

func usualHeader() http.Header { return maps.Clone(chromium) }
