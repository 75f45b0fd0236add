package phone

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
)

// A reply is how one copy of a request ended.
type reply struct {
	door     *door
	node     int
	response *http.Response
	err      error
	wait     time.Duration
}

// fromRegion reports whether any other node would say the same.
func (r reply) fromRegion() bool {
	code := client.CodeOf(r.err)
	return r.err == nil || client.Declined(r.err) || code == client.CodeOverBudget || code == client.CodeDiskFull
}

// speaksForAll reports whether a reply to an order is true of all its copies.
func (r reply) speaksForAll() bool {
	problem, ok := errors.AsType[*client.Problem](r.err)
	return !ok || problem.Receipt != nil || problem.Code == client.CodeIDConflict
}

func (r reply) isUnavailable() bool { return client.CodeOf(r.err) == client.CodeUnavailable }

// didNothing reports whether a node has said that it did not carry a request out.
func didNothing(err error) bool { return client.Declined(err) || errors.Is(err, client.ErrBusy) }

// A doubted error is one copy's, when another may have been carried out.
type doubted struct{ error }

func (d doubted) Unwrap() error { return d.error }

// A hedge is one attempt at a request, through as many doors as it takes, as in lib/hedge.js.
type hedge struct {
	doors             *doorQueue
	backoff           *backoff
	isOrder, isUrgent bool
	send              func(context.Context, *door) reply

	untried []*door
	// inFlight has the oldest first.
	inFlight     []sentCopy
	mostInFlight int
	quickUntil   time.Time
	replies      chan reply
	doubt        bool
	resets       int
	// unasked counts the doors that have had no copy, and unavailable the replies that said so.
	unasked, unavailable int
	// backingOff is set while the timer runs a pause, which makes the next longer if it runs out.
	backingOff bool
}

type sentCopy struct {
	door   *door
	hangUp context.CancelFunc
	sent   time.Time
}

// run returns the region's word, or else the last reply once no copy is in flight.
// A successful response can be read until ctx ends.
func (h *hedge) run(ctx context.Context) reply {
	h.untried = h.doors.inOrder()
	h.unasked = len(h.untried)
	h.replies = make(chan reply, len(h.untried))
	h.mostInFlight = nodesAsked
	if h.doors.isAnonymous(h.untried[0]) {
		h.mostInFlight++
	}
	if h.backoff.isShort() {
		h.quickUntil = time.Now().Add(time.Duration(h.mostInFlight) * h.step(leastWait))
	}
	h.sendCopy(ctx)
	timer := time.NewTimer(h.nextStep(lastStepBy - stepsApart*time.Duration(h.mostInFlight-2)))
	defer timer.Stop()
	var best reply
	for len(h.inFlight) > 0 {
		select {
		case <-timer.C:
			if ctx.Err() == nil {
				h.hedge(ctx)
				timer.Reset(h.nextStep(stepsApart))
			}
		case r := <-h.replies:
			if !h.take(r) {
				continue
			}
			if r.fromRegion() || best.door == nil || !best.fromRegion() {
				best = r
			}
			if best.fromRegion() {
				timer.Stop()
			} else if h.goesRound(ctx) && (r.isUnavailable() || len(h.inFlight) == 0) {
				h.backingOff = false
				h.hedge(ctx)
				timer.Reset(h.nextStep(stepsApart))
			} else if len(h.inFlight) > 0 {
				timer.Reset(h.pauseAfter(r))
			}
			if r.fromRegion() && (!h.isOrder || r.speaksForAll()) {
				h.hangUp()
			}
		}
	}
	if best.err != nil && h.doubt {
		best.err = doubted{best.err}
	}
	return best
}

// nextStep returns how long to leave before the next hedge, if no reply comes.
func (h *hedge) nextStep(ifUrgent time.Duration) time.Duration {
	switch {
	case len(h.inFlight) >= h.mostInFlight || time.Now().After(h.quickUntil):
		return h.step(leastWait) + h.pause()
	case h.isOrder:
		return max(ifUrgent, h.doors.medianWait()*3/2)
	case h.isUrgent:
		return h.step(ifUrgent)
	}
	return h.step(leastWait)
}

func (h *hedge) step(least time.Duration) time.Duration { return max(least, h.doors.usualWait()*3/2) }

func (h *hedge) pause() time.Duration {
	h.backingOff = true
	return h.backoff.pause()
}

func (h *hedge) goesRound(ctx context.Context) bool {
	return h.unavailable > 0 && h.unavailable < nodesAsked && h.unasked > 0 && ctx.Err() == nil
}

func (h *hedge) pauseAfter(failure reply) time.Duration {
	if _, answered := errors.AsType[*client.Problem](failure.err); answered {
		return h.pause()
	}
	h.resets++
	if !h.isOrder && h.resets > 1 && len(h.inFlight) == 1 {
		return time.Since(h.inFlight[0].sent) + h.pause()
	}
	return h.pause()
}

func (h *hedge) hedge(ctx context.Context) {
	if h.backingOff {
		h.backingOff = false
		h.backoff.grow()
	}
	if len(h.untried) > 0 && h.hasRoom() {
		h.sendCopy(ctx)
	}
}

func (h *hedge) hasRoom() bool {
	return len(h.inFlight) < h.mostInFlight || time.Since(h.inFlight[1].sent) >= leastLife
}

func (h *hedge) sendCopy(ctx context.Context) {
	at := h.untried[0]
	h.untried = h.untried[1:]
	h.unasked--
	ctx, hangUp := context.WithCancel(ctx)
	sent := time.Now()
	h.inFlight = append(h.inFlight, sentCopy{at, hangUp, sent})
	go func() {
		r := h.send(ctx, at)
		r.wait = time.Since(sent)
		h.replies <- r
	}()
}

// take notes what a reply says of its door. It reports false if we had hung up on it.
func (h *hedge) take(r reply) bool {
	i := slices.IndexFunc(h.inFlight, func(c sentCopy) bool { return c.door == r.door })
	if i < 0 {
		return false
	}
	if r.err == nil || didNothing(r.err) || client.CodeOf(r.err) == client.CodeUnknown {
		h.doors.identify(r.door, r.node)
	}
	h.doubt = h.doubt || r.err != nil && !didNothing(r.err)
	switch {
	case r.fromRegion():
		for _, slower := range h.inFlight[:i] {
			h.doors.demote(slower.door)
		}
		h.doors.answered(r.door, r.wait)
	case client.CodeOf(r.err) == client.CodeBusy:
		h.doors.wasBusy(r.door)
	default:
		h.doors.demote(r.door)
	}
	if !r.fromRegion() {
		h.untried = append(h.untried, r.door)
		h.mostInFlight = nodesAsked + 1
		if r.isUnavailable() {
			h.unavailable++
		}
	}
	h.inFlight = slices.Delete(h.inFlight, i, i+1)
	return true
}

func (h *hedge) hangUp() {
	for _, sent := range h.inFlight {
		sent.hangUp()
		h.doubt = true
	}
	h.inFlight = nil
}
