package httpd

import (
	"context"
	"runtime"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// Reading a connection takes no turn at a core, and nor does answering what is cheap. But a
// client that sends without pause never lets its goroutine wait, and a few hundred of those
// would leave Go's scheduler no time for consensus. So a connection yields the core, for one turn
// as a reader, for each allowance that it uses up. Its handshake has paid for the first.
//
// Costs are in bytes received.
const (
	allowance       = 16 << 10 // twice what a phone needs
	requestCost     = 2 << 10
	frameCost       = 128
	emptyRecordCost = 2 << 10
)

type yielder struct{}

func (c *conn) isOverdrawn() bool { return c.owed.Load() > allowance && !c.exempt.Load() }

// charge is for a goroutine that reads the connection, so that nothing more is read while it waits. It must not hold the lock.
func (c *conn) charge(cost int) {
	if c.owed.Add(int64(cost)); !c.isOverdrawn() {
		return
	}
	c.owed.Add(-allowance)
	job := schedule.Job{Class: schedule.Read, Sender: schedule.Sender{Group: c.host, Member: yielder{}}}
	// The turn lasts until all else that can run has done so. It fails only if the connection has ended.
	_ = c.loop.server.config.Cores.Do(c.ctx, job, runtime.Gosched)
}

// yield is charge for the loop, which leaves the connection alone until it has had its turn.
func (c *conn) yield() {
	was := c.state
	c.state = yielding
	c.context()
	c.weigh()
	go func() {
		c.charge(0)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.state == yielding {
			c.state = was
			c.loop.post(c)
		}
	}()
}

// Refund gives a connection back the cost of a request, whose sender has paid in some other way.
func Refund(ctx context.Context) {
	if c, ok := connOf(ctx); ok {
		c.refund()
	}
}

func (c *conn) refund() { c.owed.Add(-2 * requestCost) } // That covers its bytes too.

// exemptShare of the connections may be pinned by Exempt.
const exemptShare = 64

// Exempt frees a connection from yielding, and from making room for a newcomer. A full
// server evicts from the host that has most, and an officer with two has more than any phone.
func Exempt(ctx context.Context) {
	c, ok := connOf(ctx)
	if !ok || c.exempt.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.loop.server; !c.isShut() && !c.exempt.Swap(true) && s.exempted.Add(1) <= s.mostConnections/exemptShare {
		s.connections.Pin(c.permit, s.mostPinned)
	}
}

// HasKnocked reports whether a request's connection was taken for one of the staff's. That proves nothing.
func HasKnocked(ctx context.Context) bool {
	c, ok := connOf(ctx)
	return ok && c.hasKnocked.Load()
}
