package courier

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A peer is another region, as the terminal sees it.
type peer struct {
	region  charter.RegionID
	work    chan struct{} // there may be something to send
	calling chan struct{} // it has just called, so it may be within reach

	leader                   atomic.Uint64 // the node to call first
	lastHeard                atomic.Int64
	sentBytes, receivedBytes atomic.Uint64

	// One goroutine at a time keeps the link, and owns what it has learned.
	keeper      sync.Mutex
	patience    time.Duration
	unreceipted []sealed
	// Short breaks do not end a window.
	windowOpened, lastCut time.Time

	// Likewise one at a time takes its calls.
	listener sync.Mutex
	begun    []byte

	// Guarded by Courier.mu.
	link   *link
	hangUp func() // ends the call that it made to us
}

// A link is a span of time in which this node may talk to a peer: it leads, no
// operator has paused it, and the charter stands. An amendment starts a new
// one, so that every key is checked again and the amendment is sent first.
type link struct {
	ctx     context.Context
	end     context.CancelFunc
	charter uint64
}

func newPeer(region charter.RegionID) *peer {
	return &peer{region: region, work: make(chan struct{}, 1), calling: make(chan struct{}, 1), patience: leastPatience}
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

func (p *peer) heard(now charter.Time) { p.lastHeard.Store(int64(now)) }

func (c *Courier) superviseLinks() {
	for alive := true; alive; alive = rest(c.ctx, 200*time.Millisecond) {
		c.mu.Lock()
		c.arrangeLinks()
		c.mu.Unlock()
	}
}

// arrangeLinks starts the links that should run and ends the rest. The caller
// holds c.mu.
func (c *Courier) arrangeLinks() {
	network, pauses, leads := c.node.Charter(), c.node.Pauses(), c.leads() && c.ctx.Err() == nil
	for i := range network.Regions {
		id := network.Regions[i].ID
		if id == c.node.Region() {
			continue
		}
		if c.peers[id] == nil {
			c.peers[id] = newPeer(id)
		}
		p, wanted := c.peers[id], leads && !pauses.Covers(id)
		if p.link != nil && (!wanted || p.link.charter != network.Number) {
			p.link.end()
			p.link = nil
		}
		if p.link == nil && wanted {
			ctx, end := context.WithCancel(c.ctx)
			p.link = &link{ctx, end, network.Number}
			c.running.Go(func() { c.keepLink(ctx, p) })
		}
	}
}

func (c *Courier) wake(region charter.RegionID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.peers[region]; p != nil {
		signal(p.work)
	}
}

func (c *Courier) wakeAll() {
	for _, region := range c.connected() {
		c.wake(region)
	}
}

func (c *Courier) connected() []charter.RegionID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.routes.peers()
}
