package courier

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// greetings is how far a session has got with hellos and notices.
type greetings struct {
	greetedAt  time.Time
	unanswered bool
	// offered holds each notice that was offered: true once the peer has it.
	offered map[offer]bool
	queued  []ledger.Notice
}

func newGreetings() greetings { return greetings{offered: make(map[offer]bool)} }

// introduce finds out whether this is the node to send cargo to. Whoever it is,
// it gets the amendments that it lacks: they may be why one end is a stranger.
func (s *session) introduce() error {
	s.amendedTo = s.node.Charter().Number
	if err := s.refreshBoard(); err != nil {
		return err
	}
	var (
		first hello
		reply answer
	)
	known := s.line.leadsTo(s.peer.region)
	offers, _ := s.offers()
	if known {
		first = s.hello(time.Now(), offers, []charter.RegionID{s.peer.region})
	}
	keep := func(body []byte) (err error) { reply, err = parseAnswer(body); return err }
	if err := errors.Join(s.send(kindHello, kindAnswer, first.encode(), keep), s.drain()); err != nil {
		return err
	}
	lacked := lackedBy(reply, s.node.Charter())
	for _, notice := range s.board.list() {
		if notice.Kind == ledger.Amendment && lacked.Contains(notice.Number) {
			if err := errors.Join(s.sendFrame(cargo.FrameNotice(notice.Raw), func(cargo.Delivery) {}), s.drain()); err != nil {
				return err
			}
		}
	}
	switch {
	case known && reply.standing == welcome:
		s.welcomed = true
		s.resumeFrom(reply.begun)
		s.peer.leader.Store(uint64(s.line.node.ID))
		return s.heed(reply, offers, first.asks)
	case known && reply.standing == elsewhere && reply.leader != 0:
		s.peer.leader.Store(uint64(reply.leader))
		return errElsewhere
	case known && reply.standing == elsewhere:
		return errors.New("that region has no leader")
	default:
		return errStranger
	}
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
	if len(s.queued) > 0 {
		notice := s.queued[0]
		s.queued, s.offered[offerOf(notice)] = s.queued[1:], true
		return true, s.sendFrame(cargo.FrameNotice(notice.Raw), func(result cargo.Delivery) {
			if result.OverQuota > 0 {
				s.offered[offerOf(notice)] = false
			}
		})
	}
	if s.unanswered {
		return false, nil
	}
	offers, urgent := s.offers()
	asks := s.reviewRelaying(now)
	if !urgent && len(asks) == 0 && !s.reached(now, s.greetedAt.Add(s.config.RelayAfter)) &&
		(len(offers) == 0 || !s.reached(now, s.greetedAt.Add(s.gossipEvery()))) {
		return false, nil
	}
	return true, s.send(kindHello, kindAnswer, s.hello(now, offers, asks).encode(), func(body []byte) error {
		reply, err := parseAnswer(body)
		if err != nil {
			return err
		}
		return s.heed(reply, offers, asks)
	})
}

// gossipEvery paces offers of third regions' statements. Each peer is offered
// every region's, so this holds their share of the terminal the same at any size.
func (c *Courier) gossipEvery() time.Duration {
	const offerBytes, share = 20, 0.0008
	peers := len(c.node.Charter().Regions) - 1
	return max(time.Second, c.config.timeToSend(peers*peers*offerBytes, share))
}

// offers returns the statements that the peer may lack. This region's own is urgent
// until it has been offered. The peer is offered its own statement too: if it lacks that, it has been rolled back.
func (s *session) offers() (notices []ledger.Notice, urgent bool) {
	for _, notice := range s.board.list() {
		hasIt, offered := s.offered[offerOf(notice)]
		if notice.Kind == ledger.Statement && !hasIt && len(notices) < maxListed {
			notices = append(notices, notice)
			urgent = urgent || !offered && notice.Region == s.node.Region()
		}
	}
	return notices, urgent
}

func (s *session) hello(now time.Time, notices []ledger.Notice, asks []charter.RegionID) hello {
	s.greetedAt, s.unanswered = now, true
	// Copying only what is on the board forgets statements that were superseded.
	offered := make(map[offer]bool)
	for _, notice := range s.board.list() {
		if s.offered[offerOf(notice)] {
			offered[offerOf(notice)] = true
		}
	}
	greeting := hello{asks: asks}
	for _, notice := range notices {
		offered[offerOf(notice)] = false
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
		s.offered[offerOf(notice)] = reply.interests[i] == haveIt
		if reply.interests[i] == sendIt {
			s.queued = append(s.queued, notice)
		}
	}
	network := s.node.Charter()
	s.mu.Lock()
	s.routes.heard(time.Now(), s.peer.region, slices.DeleteFunc(reply.reach, func(r reach) bool { return network.Region(r.region) == nil }))
	s.mu.Unlock()
	return s.open(asks, append(reply.have, s.noteHeld(asks, reply.held)...))
}
