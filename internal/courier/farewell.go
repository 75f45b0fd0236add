package courier

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A node that has lost the lead names its successor to each caller before it hangs up. Otherwise all of them would
// call it again at once, to be sent elsewhere, and those handshakes pass no meter. A caller of release 0.4 just hangs up.

const (
	// successionTime outlasts an election.
	successionTime = time.Second
	// farewellTime lets the last message arrive before a reset can overtake it.
	farewellTime = callTime
)

// endWith has a line that was welcomed end with its link. The result returns once it has ended, for whatever reason.
func (c *Courier) endWith(link *link, line *line) (end func()) {
	hangUp, ended := line.hangUp, line.meter.ctx.Done()
	stop := context.AfterFunc(link.ctx, func() {
		defer hangUp()
		if !c.leads() {
			defer time.AfterFunc(successionTime+farewellTime, hangUp).Stop()
			c.sayFarewell(line)
		}
	})
	return func() {
		if stop() {
			hangUp()
		}
		<-ended
	}
}

func (c *Courier) sayFarewell(line *line) {
	ctx := line.meter.ctx
	for began := time.Now(); c.node.Leader() == 0; {
		if time.Since(began) >= successionTime || !rest(ctx, successionTime/20) {
			return
		}
	}
	if line.reply(kindFarewell, binary.AppendUvarint(nil, uint64(c.node.Leader()))) == nil {
		<-ctx.Done()
	}
}

// heedFarewell returns why the call ends.
func (s *session) heedFarewell(body []byte) error {
	r := wire.NewReader(body)
	leader := charter.NodeID(r.Uvarint())
	if err := r.Close(); err != nil {
		return err
	}
	if s.line.leadsTo(s.peer.region) {
		s.peer.leader.Store(uint64(leader))
	}
	return fmt.Errorf("%w: node %d", errElsewhere, leader)
}
