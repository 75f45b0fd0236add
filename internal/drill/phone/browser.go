package phone

import (
	"bytes"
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

// A door is one origin by which a page can reach its region.
type door struct {
	// host has a port. nodes are those that it resolves to, in the order tried.
	host  string
	nodes []int

	mu      sync.Mutex
	open    []*connection
	dialing *dialing
}

type connection struct {
	*http.ClientConn
	node int
	used atomic.Bool
}

// A dialing outlasts the request that began it, and others may wait for it too.
type dialing struct {
	done chan struct{}
	err  error
}

// connect reserves a connection. With HTTP/2 every request shares one. With HTTP/1.1
// another is opened whenever all are in use.
func (b *browser) connect(ctx context.Context, d *door) (*connection, error) {
	for {
		free, pending := b.reserve(d)
		if free != nil {
			return free, nil
		}
		select {
		case <-pending.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if pending.err != nil {
			return nil, pending.err
		}
	}
}

func (b *browser) reserve(d *door) (*connection, *dialing) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open = slices.DeleteFunc(d.open, func(c *connection) bool { return c.Err() != nil })
	for _, c := range d.open {
		if c.Reserve() == nil {
			return c, nil
		}
	}
	if d.dialing == nil {
		d.dialing = &dialing{done: make(chan struct{})}
		go b.dial(d, d.dialing)
	}
	return nil, d.dialing
}

func (b *browser) dial(d *door, pending *dialing) {
	defer close(pending.done)
	var fresh *connection
	for _, node := range d.nodes {
		fresh, pending.err = b.site.dial(b.from, d.host, node)
		if !errors.Is(pending.err, syscall.ECONNREFUSED) {
			break
		}
	}
	if errors.Is(pending.err, syscall.EMFILE) || errors.Is(pending.err, syscall.EADDRNOTAVAIL) || errors.Is(pending.err, syscall.EADDRINUSE) {
		b.starved.Store(true)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dialing = nil
	if pending.err == nil {
		b.handshakes.Add(1)
		d.open = append(d.open, fresh)
	}
}

// fetch sends a request, and returns the node that had it. Like Chromium, it tries again
// unasked if a connection that had worked before turns out to be closed.
func (b *browser) fetch(ctx context.Context, d *door, method, path string, header http.Header, body []byte) (*http.Response, int, error) {
	for {
		request, err := http.NewRequestWithContext(ctx, method, "https://"+d.host+path, bytes.NewReader(body))
		if err != nil {
			return nil, 0, err
		}
		request.Header = header
		c, err := b.connect(ctx, d)
		if err != nil {
			return nil, d.nodes[0], err
		}
		reused := c.used.Load()
		response, err := c.RoundTrip(request)
		if err == nil {
			c.used.Store(true)
			return response, c.node, nil
		}
		if body != nil {
			b.lostOrders.Add(1)
		}
		if !reused || c.Err() == nil || ctx.Err() != nil {
			return nil, c.node, err
		}
	}
}

// chromium is what that browser adds to a fetch. A node must read it all.
var chromium = http.Header{
	"Accept":             {"*/*"},
	"Accept-Encoding":    {"gzip, deflate, br, zstd"},
	"Accept-Language":    {"en-GB,en;q=0.9"},
	"Priority":           {"u=1, i"},
	"Sec-Ch-Ua":          {`"Not:A-Brand";v="8", "Chromium";v="156"`},
	"Sec-Ch-Ua-Mobile":   {"?1"},
	"Sec-Ch-Ua-Platform": {`"Android"`},
	"Sec-Fetch-Dest":     {"empty"},
	"Sec-Fetch-Mode":     {"cors"},
	"Sec-Fetch-Site":     {"same-origin"},
	"User-Agent":         {"Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Mobile Safari/537.36"},
}

func usualHeader() http.Header { return maps.Clone(chromium) }
