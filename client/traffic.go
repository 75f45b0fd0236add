package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// leastTraffic is more than a heartbeat or a ping, and less than a full packet.
const leastTraffic = 200

// traffic notes when a node's sockets last brought part of something long. That tells a slow line
// from a silent node. Nothing above TLS can, since one record may take seconds to arrive.
type traffic struct {
	began  time.Time
	latest atomic.Int64 // since began
}

func newTraffic() *traffic { return &traffic{began: time.Now()} }

func (t *traffic) last() time.Time { return t.began.Add(time.Duration(t.latest.Load())) }

func (t *traffic) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialFor}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn, t}, nil
}

type watchedConn struct {
	net.Conn
	traffic *traffic
}

func (c watchedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n >= leastTraffic {
		c.traffic.latest.Store(int64(time.Since(c.traffic.began)))
	}
	return n, err
}
