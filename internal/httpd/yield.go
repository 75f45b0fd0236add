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
	allowance   = 16 << 10 // twice what a phone needs
	requestCost = 2 << 10
	frameCost   = 128
)

type yielder struct{}

// charge is for whoever reads the connection, so that nothing more is read while it waits.
func (c *conn) charge(cost int) {
	if c.owed.Add(int64(cost)) <= allowance || c.exempt.Load() {
		return
	}
	c.owed.Add(-allowance)
	job := schedule.Job{Class: schedule.Read, Sender: schedule.Sender{Group: c.host, Member: yielder{}}}
	// The turn lasts until all else that can run has done so. It fails only if the connection has ended.
	_ = c.server.config.Cores.Do(c.ctx, job, runtime.Gosched)
}

// Refund gives a connection back the cost of a request, whose sender has paid in some other way.
func Refund(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		c.owed.Add(-2 * requestCost) // That covers its bytes too.
	}
}

// Exempt frees a connection from yielding.
func Exempt(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		c.exempt.Store(true)
	}
}

// ClaimUrgency reports whether a request may go ahead of handshakes. Only a connection's
// first two claims succeed, so that it gains little more than its own handshake waited for.
func ClaimUrgency(ctx context.Context) bool {
	c, ok := ctx.Value(connKey{}).(*conn)
	return ok && c.urgencies.Add(1) <= 2
}
