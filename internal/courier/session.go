package courier

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
)

const (
	// windowBytes may be unanswered at once: five round trips' worth of a
	// satellite link, which rides out a retransmission and a slow import, yet
	// keeps a new control record from queuing for long.
	windowBytes    = 768 << 10
	windowMessages = 256
)

// A session is the calling end of one line. All of it belongs to one goroutine.
type session struct {
	*Courier
	peer *peer
	line *line
	ctx  context.Context
	// called is the node that was dialled.
	called charter.NodeID

	replies      chan reply
	answerDue    atomic.Bool // shared with readReplies
	awaited      []awaited
	awaitedBytes int
	lastReply    time.Time
	usedAt       time.Time // by a parcel
	// due is when there will next be something to do, unless woken sooner.
	due time.Time

	// amendedTo is the charter up to which the peer was given amendments, as the call began.
	amendedTo edition

	welcomed bool
	begun    beginning // of a frame, which the peer has from an earlier call
	// seeksBegun is set until the spool has been searched for that frame.
	seeksBegun bool
	greetings
	tidings
	consignments
}

type reply struct {
	kind byte
	body []byte
	err  error
}

// An awaited is a message that was sent, and what to do with its reply.
type awaited struct {
	replyKind byte
	bytes     int
	sent      time.Time
	then      func(body []byte) error
}

func (c *Courier) newSession(p *peer, line *line) *session {
	return &session{
		Courier: c, peer: p, line: line, ctx: line.meter.ctx, usedAt: time.Now(),
		replies: make(chan reply, windowMessages), greetings: newGreetings(), consignments: newConsignments(time.Now()),
		tidings: tidings{told: make(map[charter.RegionID][]byte)},
	}
}

// run sends whatever there is to send, and returns on failure, or errNoNeed. It calls opened
// once it has been answered.
func (s *session) run(afterBreak bool, opened func()) error {
	s.rota = s.peer.rota.clone()
	defer s.keepRota()
	s.running.Go(s.readReplies)
	err := s.introduce(afterBreak)
	opened()
	if err != nil {
		return err
	}
	if !s.peer.hungUp {
		s.config.Log.Info("link up", "peer", s.peer.region)
	}
	for {
		now := time.Now()
		s.due = now.Add(s.config.RelayAfter)
		sent, err := false, error(nil)
		if len(s.replies) == 0 && s.awaitedBytes < windowBytes && len(s.awaited) < windowMessages {
			if sent, err = s.greet(now); !sent && err == nil {
				sent, err = s.tellHealth(now)
			}
			if !sent && err == nil {
				sent, err = s.consign(now)
			}
		}
		if !sent && err == nil && s.isSpent(now) {
			return errNoNeed
		}
		if !sent && err == nil {
			err = s.wait()
		}
		if err != nil {
			return err
		}
	}
}

// reached reports whether a time has come, and if not, makes the session due then.
func (s *session) reached(now, at time.Time) bool {
	if at.After(now) && at.Before(s.due) {
		s.due = at
	}
	return !at.After(now)
}

// wait returns after one reply has been dealt with, or when there may be work.
func (s *session) wait() error {
	if len(s.awaited) > 0 && len(s.replies) == 0 {
		patience := s.patienceWith(s.peer, s.called)
		if s.reached(time.Now(), s.awaitedSince().Add(patience)) {
			return fmt.Errorf("no reply in %v: %w", patience, os.ErrDeadlineExceeded)
		}
	}
	select {
	case reply := <-s.replies:
		return s.dealWith(reply)
	case <-s.peer.work:
	case <-time.After(time.Until(s.due)):
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

// awaitedSince is when the next reply became due.
func (s *session) awaitedSince() time.Time {
	if sent := s.awaited[0].sent; sent.After(s.lastReply) {
		return sent
	}
	return s.lastReply
}

// drain waits for every reply that is outstanding.
func (s *session) drain() error { return s.drainTo(0) }

// drainTo waits until only so many are.
func (s *session) drainTo(outstanding int) error {
	for len(s.awaited) > outstanding {
		s.due = time.Now().Add(mostPatience)
		if err := s.wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) dealWith(r reply) error {
	if r.err != nil {
		return r.err
	}
	if len(s.awaited) == 0 || s.awaited[0].replyKind != r.kind {
		return fmt.Errorf("a message of kind %d came out of turn", r.kind)
	}
	if !s.lastReply.IsZero() {
		s.peer.patience.noteReply(s.called, time.Since(s.awaitedSince()), time.Since(s.lastReply))
	}
	oldest := s.awaited[0]
	s.awaited, s.awaitedBytes, s.lastReply = s.awaited[1:], s.awaitedBytes-oldest.bytes, time.Now()
	if s.line.leadsTo(s.peer.region) {
		s.peer.heard(s.node.Now())
	}
	return oldest.then(r.body)
}

func (s *session) readReplies() {
	for r := (reply{}); r.err == nil; {
		r.kind, r.body, r.err = readMessage(s.line, fromCalled)
		if r.kind == kindFarewell && r.err == nil {
			r.err = s.heedFarewell(r.body)
		}
		if r.kind == kindAnswer && r.err == nil {
			// Answers may be large, so none that is unasked for may queue.
			if due := s.answerDue.Swap(false); !due {
				r.err = errors.New("an answer came to no hello")
			}
		}
		select {
		case s.replies <- r:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *session) send(kind, replyKind byte, body []byte, then func([]byte) error) error {
	if kind == kindHello {
		s.answerDue.Store(true)
	}
	if err := writeMessage(s.line, kind, body); err != nil {
		return err
	}
	s.awaited = append(s.awaited, awaited{replyKind, len(body), time.Now(), then})
	s.awaitedBytes += len(body)
	return nil
}

func (s *session) sendFrame(frame []byte, then func(cargo.Delivery)) error {
	// A link outlives a pause by a moment, and must carry nothing that came after it.
	if s.node.Pauses().Covers(s.peer.region) {
		return errors.New("an operator paused the link")
	}
	kind := byte(kindFrame)
	if s.begun.begins(frame) {
		kind, frame, s.begun = kindRest, frame[s.begun.length:], beginning{}
	}
	return s.send(kind, kindReceipt, frame, func(body []byte) error {
		result, err := parseReceipt(body)
		if err == nil {
			then(result)
		}
		return err
	})
}
