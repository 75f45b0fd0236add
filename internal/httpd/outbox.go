package httpd

import (
	"io"

	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

// An outbox holds records that the socket has yet to take. It is nearly always empty.
type outbox struct {
	unsent       []byte
	unsentPermit *fair.Permit[fair.Host]
}

// A wire is a connection as its session writes to it, under the connection's lock.
// It takes everything at once, and keeps a failure to itself.
type wire conn

func (c *conn) wire() io.Writer { return (*wire)(c) }

func (w *wire) Write(records []byte) (int, error) {
	c, rest := (*conn)(w), records
	if len(c.unsent) == 0 {
		rest = c.send(records)
	}
	if len(rest) > 0 && !c.dropped.Load() {
		c.unsent = append(c.unsent, rest...)
		c.countUnsent()
	}
	return len(records), nil
}

// send returns what must wait until the socket is writable. If the socket fails, the connection is dropped.
func (c *conn) send(records []byte) (rest []byte) {
	if c.dropped.Load() {
		return nil
	}
	n, err := c.socket.Write(records)
	if err == poller.ErrWouldWait {
		err = c.socket.Watch(c.token, true)
	}
	if err != nil {
		c.drop()
		return nil
	}
	return records[n:]
}

func (c *conn) countUnsent() {
	limiter, bytes := c.loop.server.unsent, int64(cap(c.unsent))
	switch {
	case c.unsentPermit != nil:
		limiter.Resize(c.unsentPermit, bytes)
	case bytes > SmallBody:
		c.unsentPermit = limiter.Enter(c.host, bytes, c.drop)
	}
}

func (c *conn) forgetUnsent() {
	if c.unsentPermit != nil {
		c.loop.server.unsent.Leave(c.unsentPermit)
	}
	c.outbox = outbox{}
}

// sendUnsent goes on with whatever was waiting, if the client has now taken all.
func (c *conn) sendUnsent() {
	if c.unsent = c.send(c.unsent); len(c.unsent) > 0 {
		return
	}
	c.forgetUnsent()
	switch c.state {
	case sending:
		c.park()
	case streaming:
		c.wait.until = 0
		c.wake()
	}
}

// whileUnsent counts what write is given until the client has taken it.
func (c *conn) whileUnsent(data []byte, write func([]byte) (int, error)) (int, error) {
	if len(data) > SmallBody {
		unsent := c.loop.server.unsent
		defer unsent.Leave(unsent.Enter(c.host, int64(len(data)), c.drop))
	}
	return write(data)
}
