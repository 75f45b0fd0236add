package courier

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"kestrelsound.coop/islandline/charter"
)

var (
	errElsewhere = errors.New("another node leads that region")
	errStranger  = errors.New("one end does not know the other's key; an amendment may be missing")
)

// keepLink calls a peer's leader and sends it cargo, again and again, until ctx
// ends. Whatever was cut off is worked out afresh from the peer's next answer.
func (c *Courier) keepLink(ctx context.Context, p *peer) {
	p.keeper.Lock()
	defer p.keeper.Unlock()
	var (
		search       search
		redirected   bool
		failingSince = time.Now()
	)
	for ctx.Err() == nil {
		began := time.Now()
		node := search.next(p, c.node.Charter().Region(p.region).Nodes)
		welcomed, err := c.call(ctx, p, node, &search)
		wait := redialAfter(time.Since(failingSince))
		switch {
		case welcomed:
			failingSince = time.Now()
			wait = redialAfter(0)
			c.config.Log.Info("link down", "peer", p.region, "why", err)
		case errors.Is(err, errUnreachable):
			failingSince = time.Now()
			wait = jitter(c.probeInterval()) - time.Since(began)
		case errors.Is(err, errElsewhere) && !redirected:
			redirected = true
			continue
		case !errors.Is(err, errElsewhere):
			c.config.Log.Debug("no link", "peer", p.region, "node", node.ID, "why", err)
			if !errors.Is(err, errOutage) {
				p.leader.CompareAndSwap(uint64(node.ID), 0)
			}
		}
		redirected = false
		search.invited = awaitRedial(ctx, p, wait)
		rest(ctx, linger-time.Since(began)) // However often it calls.
	}
}

// awaitRedial reports whether the wait ended because the peer called.
func awaitRedial(ctx context.Context, p *peer, wait time.Duration) (invited bool) {
	select {
	case <-p.calling:
		return true
	default:
	}
	select {
	case <-p.calling:
		return true
	case <-p.windowOpening:
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return false
}

// redialAfter is for a peer that answers and turns the call away, which costs a handshake
// each time. Whatever ends that, such as an election or an operator, has it call us.
func redialAfter(failing time.Duration) time.Duration {
	return jitter(min(max(failing/30, 250*time.Millisecond), time.Minute))
}

func jitter(wait time.Duration) time.Duration { return wait - wait/8 + rand.N(wait/4) }

// call runs one session until it fails.
func (c *Courier) call(ctx context.Context, p *peer, node charter.Node, search *search) (welcomed bool, err error) {
	conn, err := c.probe(ctx, p, node, search)
	if err != nil {
		p.answers.Store(false)
		return false, err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	c.running.Go(func() { watchForOutage(ctx, conn, end) })
	line, err := c.shakeHands(ctx, &meteredConn{Conn: conn, terminal: c.terminal, peer: p, patience: p.patience}, tls.Client)
	p.answers.Store(err == nil)
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), err)
	}
	s := c.newSession(p, line)
	err = s.run()
	err = cmp.Or(context.Cause(ctx), err)
	if errors.Is(err, os.ErrDeadlineExceeded) && s.welcomed {
		p.patience = min(2*p.patience, mostPatience)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.routes.lost(time.Now(), p.region)
	return s.welcomed, err
}
