package phone

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync/atomic"
)

// An http2 connection is Go's own client, for a node that chooses that protocol.
type http2 struct {
	*http.ClientConn
	at   int
	used atomic.Bool
}

func newHTTP2(conn net.Conn, host string, node int) (*http2, error) {
	transport := &http.Transport{
		DialContext:        func(context.Context, string, string) (net.Conn, error) { return conn, nil },
		Protocols:          new(http.Protocols),
		DisableCompression: true,
	}
	transport.Protocols.SetUnencryptedHTTP2(true) // The connection has its TLS already.
	client, err := transport.NewClientConn(context.Background(), "http", host)
	return &http2{ClientConn: client, at: node}, err
}

func (c *http2) reserve() bool { return c.Err() == nil && c.Available() > 0 }
func (c *http2) rest()         {}
func (c *http2) shared() bool  { return true }
func (c *http2) node() int     { return c.at }

func (c *http2) roundTrip(ctx context.Context, r request, _ func()) (*http.Response, error) {
	outgoing, err := http.NewRequestWithContext(ctx, r.method, "https://"+r.host+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	outgoing.Header = r.header
	reused := c.used.Load()
	response, err := c.RoundTrip(outgoing)
	switch {
	case err == nil:
		c.used.Store(true)
	case reused && c.Err() != nil && ctx.Err() == nil:
		return nil, errStale
	}
	return response, err
}
