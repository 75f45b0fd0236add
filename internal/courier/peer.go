package courier

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/cadence"
)

// hellosPerSecond is ten times what an honest peer sends. A few bytes of hello
// cost a read of all that has been received.
const hellosPerSecond = 20

// superviseEvery is how soon the links follow a change of leader.
const superviseEvery = 200 * time.Millisecond

// A peer is another region, as the terminal sees it.
type peer struct {
	region  charter.RegionID
	work    chan struct{} // there may be something to send
	calling chan struct{} // it has just called, so it may be within reach
	// windowOpening has no buffer. It ends the wait before the next probe.
	windowOpening chan struct{}

	leader                   atomic.Uint64 // the node to call first
	answers                  atomic.Bool   // the latest call to it got as far as a handshake
	lastHeard                atomic.Int64
	calledAt, linkedAt       atomic.Int64  // when a call to it last began, and one that it welcomed ended
	waiting                  atomic.Uint64 // records for it, when its keeper last looked
	inReach                  atomic.Bool   // it has called or answered since the last call to it ended
	awaited                  atomic.Bool   // see worth
	stated, told             atomic.Uint64 // its progress in this region's statement, and in the last that it was sent
	errand                   atomic.Bool   // it is to be called, though no cargo waits
	review                   atomic.Bool   // what it relays for has changed
	thin                     atomic.Bool   // see thin.go
	sentBytes, receivedBytes atomic.Uint64
	clearance                atomic.Pointer[clearance]

	// One goroutine at a time keeps the link, and owns what it has learned.
	keeper        sync.Mutex
	patience      patience
	unreceipted   []sealed
	rota          rota
	openTurns     []turn     // of the last call
	restarted     cargo.Span // the last parcel to get its turn back though the peer had none of it
	last          lastCall
	outcomesSince time.Time // have been all that waits for it
	toldEpoch     uint32    // of the last whole statement that it was sent
	hungUp        bool      // the last call ended for want of anything to send
	// parcelRecords bounds the next parcel, and doubles whenever it binds.
	parcelRecords uint64
	// signAt is when each destination's next checkpoint has been booked for. A
	// booking outlasts its call, or a peer that kept hanging up could book every turn.
	signAt map[charter.RegionID]time.Time

	// Likewise one at a time takes its calls.
	listener chan struct{}
	inbox    inbox
	hellos   *rate.Limiter

	// Guarded by Courier.mu.
	link   *link
	hangUp func() // ends the call that it made to us
}

// A link is a span of time in which this node may talk to a peer: it leads, no
// operator has paused it, and the charter stands. An amendment starts a new
// one, so that every key is checked again and the amendment is sent first.
// So does any change in what the region skips: a peer rests what was skipped only until its call ends.
type link struct {
	ctx     context.Context
	end     context.CancelFunc
	charter edition
	skips   skipping
}

type skipping struct{ all, exports bool }

func newPeer(region charter.RegionID) *peer {
	return &peer{
		region:        region,
		work:          make(chan struct{}, 1),
		calling:       make(chan struct{}, 1),
		windowOpening: make(chan struct{}),
		rota:          newRota(),
		patience:      patience{least: leastPatience},
		parcelRecords: certificate.MaxRecords,
		signAt:        make(map[charter.RegionID]time.Time),
		listener:      make(chan struct{}, 1),
		hellos:        rate.NewLimiter(hellosPerSecond, hellosPerSecond),
	}
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

func taken(from chan struct{}) bool {
	select {
	case <-from:
		return true
	default:
		return false
	}
}

func (p *peer) worth() worth {
	return worth{p.inReach.Load(), p.waiting.Load(), time.Unix(0, p.linkedAt.Load()), p.awaited.Load()}
}

func (p *peer) heard(now charter.Time) { p.lastHeard.Store(int64(now)) }

func (c *Courier) superviseLinks() {
	for alive := true; alive; alive = rest(c.ctx, cadence.Next(superviseEvery)) {
		c.spool.NoteCharter(c.node.Charter())
		c.mu.Lock()
		c.arrangeLinks()
		c.mu.Unlock()
	}
}

// arrangeLinks starts the links that should run and ends the rest. The caller
// holds c.mu.
func (c *Courier) arrangeLinks() {
	network, pauses, leads := c.node.Charter(), c.node.Pauses(), c.leads() && c.ctx.Err() == nil
	skips := skipping{c.node.Fenced(), c.node.CreditsWait()}
	c.isCrowded.Store(len(c.routes.connected) > c.config.standing)
	c.routes.hub = 0
	if hub := network.RegionNamed(c.config.RelayThrough); hub != nil {
		c.routes.hub = hub.ID
	}
	for i := range network.Regions {
		id := network.Regions[i].ID
		if id == c.node.Region() {
			continue
		}
		if c.peers[id] == nil {
			c.peers[id] = newPeer(id)
			c.peers[id].inbox = c.openInbox(id)
		}
		p, wanted := c.peers[id], leads && !pauses.Covers(id)
		if p.link != nil && (!wanted || p.link.charter != editionOf(network) || p.link.skips != skips) {
			p.link.end()
			p.link = nil
		}
		if !wanted {
			delete(c.routes.uncalled, id)
		} else if p.link == nil {
			c.routes.uncalled[id] = true
			ctx, end := context.WithCancel(c.ctx)
			p.link = &link{ctx, end, editionOf(network), skips}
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
	if c.routes.handsOver(region) {
		signal(c.peers[c.routes.hub].work)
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
