package courier

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// greetings is how far a session has got with hellos and notices.
type greetings struct {
	greetedAt, gossipedAt time.Time
	unanswered            bool
	// offered holds each notice that was offered: true once the peer has it.
	offered map[offer]bool
	named   map[charter.RegionID]bool // the authors of those
	lined   offer                     // the statement whose line was sent since the last hello
	queued  []queued
}

func newGreetings() greetings {
	return greetings{offered: make(map[offer]bool), named: make(map[charter.RegionID]bool)}
}

// introduce finds out whether this is the node to send cargo to. Whoever it is,
// it gets the amendments and swaps that it lacks: they may be why one end is a stranger.
func (s *session) introduce(afterBreak bool) error {
	s.amendedTo = editionOf(s.node.Charter())
	if err := s.refreshBoard(); err != nil {
		return err
	}
	var (
		first hello
		reply answer
	)
	known := s.line.leadsTo(s.peer.region)
	offers, _ := s.offers(false)
	if known {
		first = s.hello(time.Now(), offers, []charter.RegionID{s.peer.region})
	}
	keep := func(body []byte) (err error) { reply, err = parseAnswer(body); return err }
	if err := s.send(kindHello, kindAnswer, first.encode(), keep); err != nil {
		return err
	}
	early, err := s.consignEarly(known && afterBreak)
	if err := errors.Join(err, s.drainTo(len(s.awaited)-1)); err != nil {
		return err
	}
	lacked := lackedBy(reply, s.node.Charter())
	for _, notice := range s.board.list() {
		if notice.Kind == ledger.Amendment && lacked.Contains(notice.Number) || notice.Kind == ledger.Swap && !slices.Contains(reply.swaps, markOf(notice)) {
			early = nil // Their receipts come first.
			if err := errors.Join(s.sendFrame(cargo.FrameNotice(notice.Raw), func(cargo.Delivery) {}), s.drain()); err != nil {
				return err
			}
		}
	}
	switch {
	case known && reply.standing == welcome:
		s.welcomed = true
		s.resumeFrom(reply.begun)
		s.resumeRota(reply)
		s.peer.leader.Store(uint64(s.line.node.ID))
		err := s.heed(reply, offers, first.asks)
		s.sent.Add(early...)
		return err
	case known && reply.standing == elsewhere && reply.leader != 0:
		s.peer.leader.Store(uint64(reply.leader))
		return errElsewhere
	case known && reply.standing == elsewhere:
		return errors.New("that region has no leader")
	default:
		return errStranger
	}
}

// consignEarly sends a small parcel of each kind behind the first hello, which saves a round
// trip. It does so only to the node that welcomed the last call, under this same charter.
func (s *session) consignEarly(allowed bool) (sent []cargo.Span, err error) {
	last := s.peer.last
	s.peer.last.node = 0
	if !allowed || last.node != s.line.node.ID {
		return nil, nil
	}
	s.destinations[s.peer.region] = &destination{open: true}
	s.sent.Add(last.cleared.List()...)
	for _, parcel := range s.peer.unreceipted {
		// It may have come, or most of it, and only the answer will tell.
		if parcel.Stream.Kind == certificate.Exports && len(parcel.frame) > openingBytes {
			s.sent.Add(parcel.Span)
		}
	}
	for range spool.ControlFirst {
		s.peer.parcelRecords = firstParcelRecords
		if busy, err := s.consign(time.Now()); !busy || err != nil {
			return sent, err
		}
		if newest := len(s.peer.unreceipted) - 1; len(s.awaited) > 1+len(sent) {
			sent = append(sent, s.peer.unreceipted[newest].Span)
		}
	}
	return sent, nil
}

// branchOf tells apart two charters that have had as many amendments. It is only
// a hint, since what it leads to is verified, so it is short.
func branchOf(network *charter.Charter) uint64 {
	if network.Number == 0 {
		return 0
	}
	hash := network.Hash()
	return binary.BigEndian.Uint64(hash[:])
}

// lackedBy returns the numbers of the amendments to send to a peer. One that is
// on another branch of the charter could apply none, so it gets just enough to
// show it so.
func lackedBy(peer answer, network *charter.Charter) certificate.Interval {
	if peer.charter > network.Number {
		return certificate.Interval{}
	}
	if peer.branch != branchOf(network.At(peer.charter)) {
		return certificate.Interval{First: peer.charter, End: min(peer.charter+1, network.Number) + 1}
	}
	return certificate.Interval{First: peer.charter + 1, End: network.Number + 1}
}

// greet sends a notice that the peer asked for, or a hello if one is due.
func (s *session) greet(now time.Time) (sent bool, err error) {
	if s.queueLine(); len(s.queued) > 0 {
		next := s.queued[0]
		s.queued = s.queued[1:]
		return true, s.sendStatement(next)
	}
	if s.unanswered {
		return false, nil
	}
	gossips := s.isStanding() && s.reached(now, s.gossipAt())
	offers, urgent := s.offers(gossips)
	asks := s.reviewRelaying(now)
	if !urgent && len(asks) == 0 && !s.reached(now, s.greetedAt.Add(s.config.RelayAfter)) &&
		(len(offers) == 0 || !gossips && !s.reached(now, s.greetedAt.Add(s.gossipEvery()))) {
		return false, nil
	}
	if gossips {
		s.gossipedAt = now
	}
	return true, s.send(kindHello, kindAnswer, s.hello(now, offers, asks).encode(), func(body []byte) error {
		reply, err := parseAnswer(body)
		if err != nil {
			return err
		}
		return s.heed(reply, offers, asks)
	})
}

// gossipAt is when the peer may next be offered every region's statement. A call's first parcels go before that.
func (s *session) gossipAt() time.Time {
	if s.gossipedAt.IsZero() {
		return s.greetedAt.Add(linger)
	}
	return s.gossipedAt.Add(s.gossipEvery())
}

// gossipEvery holds the share of the terminal that those offers take the same at any size.
func (s *session) gossipEvery() time.Duration {
	const offerBytes, share = 20, 0.0008
	peers := len(s.node.Charter().Regions) - 1
	return max(time.Second, s.paceOf(s.peer).timeToSend(min(peers, standingLinks)*peers*offerBytes, share))
}

// offers returns the statements that the peer may lack: all of them, or only those that bear on this link.
// They are in no order, since a budget goes to those that come first.
func (s *session) offers(all bool) (notices []ledger.Notice, urgent bool) {
	bearing := s.bearing()
	for _, notice := range s.board.list() {
		hasIt, offered := s.offered[offerOf(notice)]
		bears := slices.Contains(bearing, notice.Region) && (notice.Region != s.node.Region() || s.needsWhole(notice))
		if notice.Kind == ledger.Statement && !hasIt && (all || bears) && len(notices) < maxListed {
			notices = append(notices, notice)
			urgent = urgent || !offered && bears && s.isUrgent(notice.Region)
		}
	}
	rand.Shuffle(len(notices), func(i, j int) { notices[i], notices[j] = notices[j], notices[i] })
	return notices, urgent
}

// bearing returns the regions whose statements bear on this link: this one, those whose cargo the
// peer is to take, and the peer itself, since if it lacks its own, it has been rolled back.
func (s *session) bearing() []charter.RegionID {
	return slices.AppendSeq(append(s.spool.SourcesFor(s.peer.region), s.node.Region(), s.peer.region), maps.Keys(s.heldFor()))
}

// isUrgent reports whether a new statement of one of those is worth a hello of its own.
func (s *session) isUrgent(author charter.RegionID) bool {
	return author == s.node.Region() || author != s.peer.region && !s.named[author]
}

func (s *session) hello(now time.Time, notices []ledger.Notice, asks []charter.RegionID) hello {
	s.greetedAt, s.unanswered = now, true
	s.lined = offer{} // A line that was skipped goes again.
	// Copying only what is on the board forgets statements that were superseded.
	offered := make(map[offer]bool)
	for _, notice := range s.board.list() {
		if hasIt, found := s.offered[offerOf(notice)]; found {
			offered[offerOf(notice)] = hasIt
		}
	}
	greeting := hello{asks: asks}
	for _, notice := range notices {
		offered[offerOf(notice)], s.named[notice.Region] = false, true
		greeting.offers = append(greeting.offers, offerOf(notice))
	}
	s.offered = offered
	return greeting
}

// heed acts on the answer to a hello.
func (s *session) heed(reply answer, offered []ledger.Notice, asks []charter.RegionID) error {
	if reply.standing != welcome || len(reply.interests) != len(offered) {
		return errors.New("the answer does not fit the hello")
	}
	s.unanswered = false
	for i, notice := range offered {
		s.heedInterest(notice, reply.interests[i])
	}
	network := s.node.Charter()
	s.mu.Lock()
	s.routes.heard(time.Now(), s.peer.region, slices.DeleteFunc(reply.reach, func(r reach) bool { return network.Region(r.region) == nil }))
	s.mu.Unlock()
	s.hearOfLeaders(network, reply.leaders)
	s.noteOverdue(asks, reply.held)
	return s.open(asks, append(reply.have, s.noteHeld(asks, reply.held)...))
}
