package consensus

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// timestamps are in every message, as in TCP. They tell its receiver how recently the
// sender has heard it, and how long the way there and back takes. No two nodes' clocks
// are ever compared.
type timestamps struct {
	// sent is by the sender's steady clock.
	sent int64
	// echo is the latest sent that it has had from the receiver, heldMs ago.
	echo, heldMs int64
}

func (t timestamps) append(data []byte) []byte {
	data = binary.AppendVarint(data, t.sent)
	data = binary.AppendVarint(data, t.echo)
	return binary.AppendVarint(data, t.heldMs)
}

func readTimestamps(r *wire.Reader) timestamps {
	return timestamps{sent: r.Varint(), echo: r.Varint(), heldMs: r.Varint()}
}

// roundTrip is how long the echoed message and this one were on their way, if this one has just come.
func (t timestamps) roundTrip(now int64) int64 {
	// Both clocks count whole milliseconds, so each may have added one.
	return max(0, now-t.echo-t.heldMs-2)
}

// A path is what timestamps have shown of the way to one boot of a peer.
type path struct {
	// sent is the peer's latest timestamp, and arrived is ours at its coming.
	sent, arrived int64
	// roundTripMs is the least of those that ended in the tick measuredAt. The least
	// leaves out the waits for a processor, which the gauge sees for itself.
	roundTripMs, measuredAt int64
}

func (p *path) timestamps(now int64) timestamps {
	return timestamps{sent: now, echo: p.sent, heldMs: now - p.arrived}
}

// hearTimestamps reports whether the message has an echo of this boot.
func (c *Core) hearTimestamps(p *peer, m *Message, now int64) (echoes bool) {
	path := &p.path
	if m.timestamps.sent >= path.sent {
		path.sent = m.timestamps.sent
		path.arrived = now
	}
	if m.toBoot != c.self.boot {
		return false
	}
	roundTrip := m.timestamps.roundTrip(now)
	if path.measuredAt != c.now || roundTrip < path.roundTripMs {
		path.roundTripMs = roundTrip
		path.measuredAt = c.now
	}
	return true
}

// probe has the other voters answer at once.
func (c *Core) probe() {
	for _, id := range c.members.Voters {
		if id != c.self.id {
			c.send(c.envelope(probeMessage, id))
		}
	}
}
