package courier

import (
	"encoding/binary"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Cargo comes only by a call to the leader, so one that cannot be called stops all credits, though its own calls
// are answered. Callers then keep trying its followers, which send them back to it. So a leader that nobody
// calls asks its followers whether they are called, and gives way if one was and the caller has not come since.

const (
	// kindCalled is a whole call between siblings. It has no body, and its answer is [Courier.called].
	kindCalled = 0x82
	// roundsToArrive, each of [dialTime], is how long a caller that was sent back has to connect.
	roundsToArrive = 2
)

var aboutCalls = limits{kindCalled: binary.MaxVarintLen64}

// strayCalls is what a leader has learned since it was last called.
type strayCalls struct {
	counts map[charter.NodeID]uint64 // each follower's last answer
	rounds int                       // from the first in which one had grown
}

func (s *strayCalls) note(counts map[charter.NodeID]uint64) {
	if s.counts == nil {
		s.counts = map[charter.NodeID]uint64{}
	}
	grown := s.rounds > 0
	for id, count := range counts {
		last, known := s.counts[id]
		grown = grown || known && count > last
		s.counts[id] = count
	}
	if grown {
		s.rounds++
	}
}

// watchForStrayCalls begins afresh when a window closes, and waits for a handshake, which a thin link makes long.
func (c *Courier) watchForStrayCalls() {
	var strays strayCalls
	for seen := uint64(0); rest(c.ctx, dialTime); {
		switch called := c.called.Load(); {
		case !c.leads() || called != seen || !c.anyPeerAnswers():
			strays, seen = strayCalls{}, called
		case strays.rounds >= roundsToArrive && c.greeting.Load() == 0:
			c.config.Log.Warn("other regions reach this node's followers and not it: check the firewall of its link port")
			c.node.NoteUncalled()
			strays = strayCalls{}
		default:
			strays.note(c.askHowOftenCalled())
		}
	}
}

// askHowOftenCalled leaves out the siblings that do not answer, as those of release 0.4 do not.
func (c *Courier) askHowOftenCalled() map[charter.NodeID]uint64 {
	var mu sync.Mutex
	counts := map[charter.NodeID]uint64{}
	c.callSiblings(c.ctx, probeTime, func(line *line) {
		if count, err := timesCalled(line); err == nil {
			mu.Lock()
			defer mu.Unlock()
			counts[line.node.ID] = count
		}
	})
	return counts
}

func timesCalled(line *line) (uint64, error) {
	if err := writeMessage(line, kindCalled, nil); err != nil {
		return 0, err
	}
	_, body, err := readMessage(line, aboutCalls)
	if err != nil {
		return 0, err
	}
	r := wire.NewReader(body)
	count := r.Uvarint()
	return count, r.Close()
}

func (c *Courier) sayHowOftenCalled(line *line) error {
	defer time.AfterFunc(leastPatience, line.hangUp).Stop()
	if _, _, err := readMessage(line, aboutCalls); err != nil {
		return err
	}
	return writeMessage(line, kindCalled, binary.AppendUvarint(nil, c.called.Load()))
}
