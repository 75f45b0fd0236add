//go:build !race

package door

import (
	"math/bits"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// The wallet's constants.
const (
	firstStep, stepsApart, bareStepsApart = 80 * ms, 30 * ms, 50 * ms
	// doubtingStep is for a hedge that can help only if the region was wrong about which nodes are absent.
	doubtingStep = time.Second
	// nodesAsked are by name, and so beside the front door.
	nodesAsked               = 3
	firstPause, longestPause = 50 * ms, 3 * time.Second
	// A phone stands back once a dial that had queued is reset, or mostRefusals are while another waits. One fewer will do if they were slow.
	firstCrushPause, laterCrushPause = 6 * time.Second, 12 * time.Second
	queuedAfter, mostRefusals        = 500 * ms, 3
	slowRefusal                      = 10 * ms
	// After leastLife a copy no longer keeps another from being sent.
	leastLife                        = 12 * time.Second
	readLasts, scanLasts, orderLasts = 8 * time.Second, 30 * time.Second, 2 * time.Minute
	thinking                         = 4 * time.Second
	// tolerable is the wait that a member is promised.
	tolerable = 300 * ms
)

// A phone scans, thinks and pays.
type phone struct {
	*region
	host fair.Host
	// onlyReads makes one request. An old page never says what it has tried.
	onlyReads, isOld bool
	unreachable      Nodes
	// toldAbsent came with the answer to its scan.
	toldAbsent Nodes

	due, done, heardBusy time.Duration
}

func (p *phone) wait() time.Duration {
	if p.onlyReads || p.done == never {
		return p.done - p.due
	}
	return p.done - p.due - thinking
}

func (p *phone) scan() {
	if p.onlyReads {
		p.hedge(false, readLasts, nil, func(*connection) { p.done = p.now })
		return
	}
	p.hedge(false, scanLasts, nil, func(c *connection) {
		c.node.keep(c)
		if !p.isOld {
			p.toldAbsent = p.absent
		}
		p.after(thinking, func() { p.hedge(true, orderLasts, c, func(*connection) { p.done = p.now }) })
	})
}

// A hedge is one request, through as many nodes as it takes. Each copy has a dial of its own, which nothing cancels.
type hedge struct {
	*phone
	isOrder, committed, over bool
	until                    time.Duration
	answered                 func(*connection)

	untried []*node
	tried   Nodes
	// inFlight are the moments at which copies were sent by name, oldest first.
	inFlight []time.Duration
	// atFront is when the copy at the front door was sent, or never once that has failed.
	atFront                time.Duration
	refusals, slowRefusals int
	pause                  time.Duration
	// timers counts those that have been set. Only the last is heeded.
	timers int
}

// hedge sends its first copy to the node of open, or if that is nil to the front door.
func (p *phone) hedge(isOrder bool, lasts time.Duration, open *connection, answered func(*connection)) {
	h := &hedge{phone: p, isOrder: isOrder, until: p.now + lasts, answered: answered, atFront: never, pause: firstPause}
	for _, i := range p.rand.Perm(len(p.nodes)) {
		h.untried = append(h.untried, p.nodes[i])
	}
	slices.SortStableFunc(h.untried, func(a, b *node) int { return min(int(a.bit&p.toldAbsent), 1) - min(int(b.bit&p.toldAbsent), 1) })
	if open != nil {
		i := slices.Index(h.untried, open.node)
		h.untried[0], h.untried[i] = h.untried[i], h.untried[0]
	}
	if open != nil {
		h.sendNext(open)
	} else {
		h.atFront = p.now
		h.send(p.nodes[p.rand.IntN(len(p.nodes))], Front, nil)
	}
	h.stepAfter(h.quickStep())
}

func (h *hedge) quickStep() time.Duration {
	switch {
	case len(h.inFlight)+bits.OnesCount(uint(h.toldAbsent)) >= nodesAsked:
		return doubtingStep
	case bits.OnesCount(uint(h.tried)) == 1:
		return firstStep
	case h.isOld:
		return bareStepsApart
	}
	return stepsApart
}

func (h *hedge) nextIsUntried() bool { return len(h.untried) > 0 && h.tried&h.untried[0].bit == 0 }

func (h *hedge) hasRoom() bool {
	return len(h.inFlight) < nodesAsked || h.now-h.inFlight[len(h.inFlight)-nodesAsked] >= leastLife
}

func (h *hedge) step() {
	if h.over = h.over || h.now > h.until; h.over {
		return
	}
	if oldest := h.oldestInFlight(); !h.isOld && h.pause > longestPause && oldest != never && h.now-oldest < leastLife {
		h.stepAfter(oldest + leastLife - h.now)
		return
	}
	if h.hasRoom() && len(h.untried) > 0 {
		h.sendNext(nil)
	}
	if h.pause <= firstPause*5/2 && h.nextIsUntried() && h.hasRoom() {
		h.stepAfter(h.quickStep())
	} else {
		h.backOff()
	}
}

func (h *hedge) stepAfter(wait time.Duration) { h.setTimer(wait, h.step) }

func (h *hedge) setTimer(wait time.Duration, do func()) {
	h.timers++
	mine := h.timers
	h.after(wait, func() {
		if mine == h.timers {
			do()
		}
	})
}

// backOff makes the next pause longer only if this one runs its course.
func (h *hedge) backOff() {
	h.setTimer(h.pause/2+time.Duration(h.rand.Int64N(int64(h.pause))), func() {
		if h.pause > longestPause {
			h.pause = laterCrushPause
		} else {
			h.pause = min(h.pause*5/2, longestPause)
		}
		h.step()
	})
}

func (h *hedge) sendNext(open *connection) {
	to := h.untried[0]
	h.untried = h.untried[1:]
	h.inFlight = append(h.inFlight, h.now)
	h.send(to, to.bit, open)
}

// send uses open if the node has kept it. name is what the phone knows the node by.
func (h *hedge) send(to *node, name Nodes, open *connection) {
	c, sent := &connection{host: h.host, tried: h.tried}, h.now
	if h.isOld && h.tried != 0 {
		c.tried = Unknown
	} else if h.tried == 0 && name != Front {
		c.tried = None
	}
	h.tried |= name
	c.greeted = func() { h.ask(c) }
	c.refused = func() { h.refused(to, name, sent) }
	switch {
	case open != nil && open.kept:
		to.release(open)
		h.ask(open)
	case h.unreachable&to.bit == 0:
		h.after(3*oneWay, func() { to.dial(c) })
	}
}

func (h *hedge) ask(c *connection) {
	if h.over {
		return
	}
	finish := func() {
		if !h.over && h.now <= h.until {
			h.over = true
			h.answered(c)
		}
	}
	answer := finish
	if h.isOrder {
		answer = func() {
			if !h.committed {
				h.committed = true
				h.commit()
			}
			h.replicate(roundHops, finish)
		}
	}
	h.after(oneWay, func() { c.node.ask(request{h.isOrder, answer}) })
}

func (h *hedge) oldestInFlight() time.Duration {
	return slices.Min(append(slices.Clone(h.inFlight), h.atFront))
}

// refused goes at once to a node that has not been tried, unless the region seems crushed.
func (h *hedge) refused(by *node, name Nodes, sent time.Duration) {
	if h.over {
		return
	}
	h.heardBusy = min(h.heardBusy, h.now)
	hasQueued := h.now-h.oldestInFlight() >= queuedAfter && bits.OnesCount(uint(h.tried&^Front)) >= nodesAsked
	if name == Front {
		h.atFront = never
	} else {
		i := slices.Index(h.inFlight, sent)
		h.inFlight = slices.Delete(h.inFlight, i, i+1)
		h.untried = append(h.untried, by)
		h.refusals++
		if h.now-sent >= slowRefusal {
			h.slowRefusals++
		}
	}
	areLive := h.refusals >= mostRefusals || h.slowRefusals >= mostRefusals-1
	isTurnedAway := !h.isOld && (areLive && h.oldestInFlight() != never || h.pause > longestPause)
	switch {
	case hasQueued || isTurnedAway:
		h.pause = max(h.pause, firstCrushPause)
		h.backOff()
	case h.nextIsUntried():
		h.step()
	default:
		h.backOff()
	}
}
