package courier

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// receive takes in what a peer or a sibling sends. When the line is cut, every
// whole frame that came before the cut is still applied.
func (c *Courier) receive(arrival *arrival, line *line, from *peer) {
	// A call waits for the one before it to end, and so answers for all that it brought.
	select {
	case from.listener <- struct{}{}:
		defer func() { <-from.listener }()
	case <-line.meter.ctx.Done():
		line.hangUp()
		_ = arrival.finish() // Nothing was started.
		return
	}
	replies := make(chan chan reply, windowMessages)
	// Answers may be large, so only one may queue: a caller awaits it before its next hello.
	var answering atomic.Bool
	c.running.Go(func() { sendReplies(arrival, line, replies, &answering) })
	for {
		kind, body, err := from.inbox.next(line)
		if err != nil {
			break
		}
		// An amendment ends every link, but a sibling's line is not one.
		if arrival.way == bySibling && !c.knows(line) {
			break
		}
		if kind == kindHello && answering.Load() || (kind == kindHello || kind == kindBulletin) && from.hellos.Wait(line.meter.ctx) != nil {
			break
		}
		if kind != kindHello && arrival.way == byLink && c.mayBePaused(arrival.ctx, from.region) {
			break
		}
		from.heard(c.node.Now())
		next := make(chan reply, 1)
		replies <- next
		switch {
		case kind == kindBulletin:
			_, err := c.takeBulletin(body, reportsAtOnce)
			next <- reply{kindReceipt, encodeReceipt(cargo.Delivery{}), err}
		case kind != kindHello:
			arrival.takeFrame(body, func(result cargo.Delivery) { next <- reply{kindReceipt, encodeReceipt(result), nil} })
		case arrival.way == bySibling:
			next <- reply{kindReceipt, encodeReceipt(cargo.Delivery{}), c.hearOfBoat(body)}
		default:
			answering.Store(true)
			body, err := c.answerHello(arrival, from, body)
			next <- reply{kindAnswer, body, err}
		}
	}
	line.hangUp()
	close(replies)
	_ = arrival.finish() // The caller learns of a failure by the receipt it lacks.
}

// mayBePaused catches up first, since another node may have told an operator that the link is paused.
func (c *Courier) mayBePaused(ctx context.Context, peer charter.RegionID) bool {
	return c.node.CatchUp(ctx) != nil || c.node.Pauses().Covers(peer)
}

func (a *arrival) takeFrame(frame []byte, done func(cargo.Delivery)) {
	a.count(cargo.Delivery{Bytes: uint64(len(frame))})
	piece, err := cargo.Parse(frame)
	if err == nil {
		a.take(piece, done)
		return
	}
	skipped := cargo.Delivery{Damaged: 1}
	switch err {
	case cargo.ErrNewerFormat:
		skipped = cargo.Delivery{TooNew: 1}
	case cargo.ErrOlderFormat:
		skipped = cargo.Delivery{TooOld: 1}
	}
	a.count(skipped)
	done(skipped)
}

// sendReplies keeps replies in the order of their messages. After a failure it
// goes on emptying the queue, so that the reader is never left waiting.
func sendReplies(arrival *arrival, line *line, replies <-chan chan reply, answering *atomic.Bool) {
	for next := range replies {
		select {
		case r := <-next:
			if r.kind == kindAnswer {
				answering.Store(false)
			}
			if r.err != nil || line.reply(r.kind, r.body) != nil {
				line.hangUp()
			}
		case <-arrival.ctx.Done():
			line.hangUp()
		}
	}
}

func (c *Courier) answerHello(arrival *arrival, caller *peer, body []byte) ([]byte, error) {
	greeting, err := parseHello(body)
	if err != nil {
		return nil, err
	}
	arrival.beginAfresh(greeting.asks)
	now, network, home, from := time.Now(), c.node.Charter(), c.node.Region(), caller.region
	reply := answer{standing: welcome, leader: c.node.ID(), charter: network.Number, branch: branchOf(network), begun: beginningOf(caller.inbox.begun)}
	if !arrival.greeted {
		arrival.greeted, reply.swaps, reply.leaders = true, marksOf(network), c.knownLeaders(network)
	}
	relaying := slices.ContainsFunc(greeting.asks, func(region charter.RegionID) bool { return region != home })
	for _, o := range greeting.offers {
		wanted := askAgain // An amendment may yet add the region.
		if network.Region(o.region) != nil && c.affords(now, o, from, relaying) {
			wanted = c.board.consider(now, o, o.region == from)
		}
		reply.interests = append(reply.interests, wanted)
	}
	if c.config.RelayQuota > 0 {
		c.mu.Lock()
		reply.reach = c.routes.reach(now, network)
		c.mu.Unlock()
	}
	if slices.Contains(greeting.asks, home) {
		err = c.node.ViewStale(func(view ledger.View) error {
			reply.have = received(view, network, home, from, greeting.offers)
			return nil
		})
	}
	// Going by the charter counts each destination once, however often it is asked about.
	var relayed []charter.RegionID
	for _, region := range network.Regions {
		if region.ID != home && slices.Contains(greeting.asks, region.ID) {
			relayed = append(relayed, region.ID)
		}
	}
	reply.have = append(reply.have, c.spool.ArrivedFrom(from, relayed)...)
	c.spool.NoteCharter(network) // The caller leaves out what is listed, so none of that may be spoiled.
	reply.held = c.spool.HeldFor(from, relayed)
	return reply.encode(), err
}

// received lists what home has of the caller's streams to it, and then of those that the caller
// may be relaying, whose sources' statements it offers. Crumbs are left out, since the
// caller would bridge them anyway.
func received(view ledger.View, network *charter.Charter, home, caller charter.RegionID, offers []offer) (spans []cargo.Span) {
	sources := []charter.RegionID{caller}
	for _, region := range network.Regions {
		offered := slices.ContainsFunc(offers, func(o offer) bool { return o.region == region.ID })
		if region.ID != caller && region.ID != home && (offered || len(network.Regions)-1 <= standingLinks) {
			sources = append(sources, region.ID)
		}
	}
	for _, source := range sources {
		for _, kind := range spool.ControlFirst {
			stream := certificate.Stream{Source: source, Destination: home, Kind: kind}
			indexes := view.Received(stream)
			for records := range indexes.All() {
				if records.First == 0 || records.Len() > cargo.ShortGap {
					spans = append(spans, cargo.Span{Stream: stream, Records: records})
				}
			}
		}
	}
	return spans
}
