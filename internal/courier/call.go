package courier

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"kestrelsound.coop/islandline/charter"
)

var (
	errElsewhere = errors.New("another node leads that region")
	errStranger  = errors.New("one end does not know the other's key; an amendment may be missing")
	errNoNeed    = errors.New("there is nothing to send")
)

// reconsiderEvery is how soon a peer that waits to be called notices that other links have gone.
const reconsiderEvery = 10 * time.Second

// keepLink calls a peer's leader whenever there is a reason to, and sends it cargo, until
// ctx ends. Whatever was cut off is worked out afresh from the peer's next answer.
func (c *Courier) keepLink(ctx context.Context, p *peer) {
	p.keeper.Lock()
	defer p.keeper.Unlock()
	p.last = c.recallLastCall(p)
	var (
		// The neighbours get a head start. If they answer, no other peer need be tried.
		search       = search{probedAt: time.Now().Add(min(dialTime, c.probeInterval()))}
		redirected   bool
		failingSince = time.Now()
	)
	for c.awaitReason(ctx, p, &search) {
		began := time.Now()
		welcomed, err := c.call(ctx, p, &search)
		wait := redialAfter(time.Since(failingSince))
		switch {
		case welcomed || errors.Is(err, errNoNeed):
			failingSince = time.Now()
			wait = redialAfter(0)
			if !errors.Is(err, errNoNeed) {
				c.config.Log.Info("link down", "peer", p.region, "why", err)
			}
		case errors.Is(err, errUnreachable):
			failingSince = time.Now()
			wait = 0
		case errors.Is(err, errElsewhere) && !redirected:
			redirected = true
			p.inReach.Store(true)
			signal(p.calling) // As good as a call: its leader is within reach.
			continue
		case !errors.Is(err, errElsewhere):
			c.config.Log.Debug("no link", "peer", p.region, "node", search.node, "why", err)
			if !errors.Is(err, errOutage) {
				p.leader.CompareAndSwap(uint64(search.node), 0)
			}
		}
		redirected, search.notBefore = false, time.Now().Add(wait)
		c.noteEnd(p, errors.Is(err, errNoNeed))
		rest(ctx, linger-time.Since(began)) // However often it calls.
	}
}

// noteEnd records that a call is over. An errand gets one try, and another at its next turn.
func (c *Courier) noteEnd(p *peer, needless bool) {
	p.errand.Store(false)
	p.inReach.Store(false)
	if needless {
		p.answers.Store(false)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	firstFailure := c.routes.uncalled[p.region] && !needless
	c.routes.uncalled[p.region] = needless
	if c.routes.handsOver(p.region) || firstFailure && p.waiting.Load() > 0 {
		c.reviewRelays()
	}
}

// awaitReason returns when a peer is to be called, or false when ctx has ended.
func (c *Courier) awaitReason(ctx context.Context, p *peer, s *search) bool {
	s.invited, s.routine = false, false
	// The first wait is any part of the whole, so that peers which fell silent together are probed in turn.
	part := 0.875 + rand.Float64()/4
	if s.misses <= 1 {
		part = rand.Float64()
	}
	for opening := false; ctx.Err() == nil; {
		if s.invited && c.mayLackAmendments(p) {
			p.errand.Store(true)
		}
		wait, why := reconsiderEvery, c.reasonFor(p)
		switch {
		case why != noReason:
			s.routine = !s.invited && (why == anyWayOut || s.misses > 0 && !opening)
			left := time.Until(s.notBefore)
			if s.routine {
				left = max(left, time.Duration(part*float64(c.probeWait(p)))-time.Since(s.probedAt))
			}
			if left <= 0 || s.invited || opening && !s.routine {
				s.invited = s.invited || taken(p.calling)
				return true
			}
			wait = min(wait, left)
		case s.invited:
			*s = search{probedAt: time.Now()}
			c.noteEnd(p, true)
		default:
			s.probedAt = time.Now()
		}
		opening = false
		work := p.work
		if why == business && p.waiting.Load() > 0 {
			work = nil // More records change nothing, and in a flood each peer gains some twenty times a second.
		}
		select {
		case <-p.calling:
			s.invited = true
		case <-p.windowOpening:
			opening = true
		case <-work:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return false
}

// redialAfter is for a peer that answers and turns the call away, which costs a handshake
// each time. Whatever ends that, such as an election or an operator, has it call us.
func redialAfter(failing time.Duration) time.Duration {
	return jitter(min(max(failing/30, 250*time.Millisecond), time.Minute))
}

func jitter(wait time.Duration) time.Duration { return wait - wait/8 + rand.N(wait/4) }

// call runs one session until it fails, or is no longer needed.
func (c *Courier) call(ctx context.Context, p *peer, search *search) (welcomed bool, err error) {
	afterBreak := search.misses > 0 || p.hungUp
	conn, opened, err := c.connectInTurn(ctx, p, search)
	defer opened()
	if err != nil {
		p.answers.Store(false)
		return false, err
	}
	if p.waiting.Load() > 0 && p.signAt[p.region].IsZero() {
		c.bookTurn(time.Now(), p, p.region) // The wait passes during the handshake.
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	c.running.Go(func() { watchForOutage(ctx, func() silence { return c.silenceOf(conn) }, end) })
	// A peer that is slow to answer keeps its call, but not its place.
	defer time.AfterFunc(dialTime, opened).Stop()
	meter := &meteredConn{Conn: conn, terminal: c.terminal, peer: p, patience: c.patienceWith(p, search.node)}
	meter.ahead.Store(openingBytes)
	line, err := c.shakeHands(ctx, meter, tls.Client)
	p.answers.Store(err == nil)
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), err)
	}
	c.noteThinness(p, line)
	if c.followsAnOutage(p) {
		p.parcelRecords = firstParcelRecords
	}
	s := c.newSession(p, line)
	s.called = search.node
	err = s.run(afterBreak, opened)
	err = cmp.Or(context.Cause(ctx), err)
	if errors.Is(err, os.ErrDeadlineExceeded) && s.welcomed {
		p.patience.noteLate(s.called)
		search.doubted = !c.config.isThin() && !p.thin.Load() // There a handshake costs too much.
	}
	if errors.Is(err, errOutage) {
		search.misses++ // So the next call begins as a window does.
	}
	p.hungUp = errors.Is(err, errNoNeed)
	if s.welcomed {
		p.last = lastCall{line.node.ID, time.Now(), s.cleared}
		p.linkedAt.Store(time.Now().UnixNano())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.routes.lost(time.Now(), p.region)
	if s.welcomed || !errors.Is(err, errElsewhere) { // To be sent to its leader is no reason to look for a relay.
		c.routes.uncalled[p.region] = p.hungUp
	}
	return s.welcomed, err
}

// connectInTurn returns with a place at the turnstile, which opened gives up. A routine
// probe will most likely find nobody, so it takes one only once it has been answered.
func (c *Courier) connectInTurn(ctx context.Context, p *peer, search *search) (conn net.Conn, opened func(), err error) {
	opened = func() {}
	p.awaited.Store(!c.isSmall() && search.misses == 0 && !c.awaitsOnlyOutcomes(p))
	defer p.awaited.Store(false)
	if !search.routine {
		opened = c.turnstile.enter(ctx, p.worth)
		if c.reasonFor(p) == noReason {
			return nil, opened, errNoNeed
		}
		search.invited = search.invited || taken(p.calling)
	}
	p.calledAt.Store(time.Now().UnixNano())
	// Nor does one keep its place while it waits for an answer that is overdue.
	overdue := time.AfterFunc(probeTime, opened)
	conn, err = c.probe(ctx, p, c.nodesOf(p), search)
	if placeKept := overdue.Stop() && !search.routine; err == nil && !placeKept {
		p.inReach.Store(true)
		opened = c.turnstile.enter(ctx, p.worth)
	}
	return conn, opened, err
}

func (c *Courier) nodesOf(p *peer) []charter.Node { return c.node.Charter().Region(p.region).Nodes }
