package courier

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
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
	downSince, redirected := time.Now(), false
	for ctx.Err() == nil {
		nodes := c.node.Charter().Region(p.region).Nodes
		at := max(0, slices.IndexFunc(nodes, func(node charter.Node) bool { return uint64(node.ID) == p.leader.Load() }))
		began := time.Now()
		welcomed, err := c.call(ctx, p, nodes[at])
		switch {
		case welcomed:
			downSince = time.Now()
			c.config.Log.Info("link down", "peer", p.region, "why", err)
		case errors.Is(err, errElsewhere) && !redirected:
			redirected = true
			continue
		case !errors.Is(err, errElsewhere):
			c.config.Log.Debug("no link", "peer", p.region, "node", nodes[at].ID, "why", err)
			p.leader.CompareAndSwap(uint64(nodes[at].ID), 0)
			p.leader.CompareAndSwap(0, uint64(nodes[(at+1)%len(nodes)].ID))
		}
		redirected = false
		select {
		case <-time.After(redialAfter(time.Since(downSince))):
		case <-p.calling:
			rest(ctx, linger-time.Since(began)) // However often it calls.
		case <-ctx.Done():
		}
	}
}

// redialAfter keeps the delay in noticing that a split has healed small beside
// the split itself, and a long split nearly silent.
func redialAfter(down time.Duration) time.Duration {
	wait := min(max(down/30, 250*time.Millisecond), time.Minute)
	return wait - rand.N(wait/4)
}

// call runs one session until it fails.
func (c *Courier) call(ctx context.Context, p *peer, node charter.Node) (welcomed bool, err error) {
	line, err := c.dial(ctx, node, p)
	if err != nil {
		return false, err
	}
	defer line.hangUp()
	if time.Since(p.lastCut) > c.config.RelayAfter/10 {
		p.windowOpened = time.Now()
	}
	s := c.newSession(p, line)
	err = s.run()
	if errors.Is(err, os.ErrDeadlineExceeded) && s.welcomed {
		p.patience = min(2*p.patience, mostPatience)
	}
	if s.welcomed {
		p.lastCut = time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.routes.lost(time.Now(), p.region)
	return s.welcomed, err
}
