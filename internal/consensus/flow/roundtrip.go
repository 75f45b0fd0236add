package flow

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// Timestamps are in every message, as in TCP. They tell its receiver how recently the
// sender has heard it, and the round-trip time. No two nodes' clocks are ever compared.
type Timestamps struct {
	// Sent is by the sender's monotonic clock.
	Sent int64
	// Echo is the latest Sent that it has had from the receiver, HeldMs ago.
	Echo, HeldMs int64
}

// Append appends what ReadTimestamps reads.
func (t Timestamps) Append(data []byte) []byte {
	data = binary.AppendVarint(data, t.Sent)
	data = binary.AppendVarint(data, t.Echo)
	return binary.AppendVarint(data, t.HeldMs)
}

// ReadTimestamps reads Timestamps.
func ReadTimestamps(r *wire.Reader) Timestamps {
	return Timestamps{Sent: r.Varint(), Echo: r.Varint(), HeldMs: r.Varint()}
}

// RoundTripMs is how long the echoed message and this one were on their way, if this one has just come.
func (t Timestamps) RoundTripMs(now int64) int64 {
	// Both clocks count whole milliseconds, so each may have added one.
	return max(0, now-t.Echo-t.HeldMs-2)
}

// A Path is what Timestamps have shown of the way to one boot of a peer.
type Path struct {
	// sent is the peer's latest timestamp, and arrived is ours at its coming.
	sent, arrived int64
	// roundTripMs is the least of those that ended in the tick measuredAt. The least
	// leaves out the waits for a processor, which the LatencyMonitor sees for itself.
	roundTripMs, measuredAt int64
}

// Timestamps returns those for a message to the peer.
func (p *Path) Timestamps(now int64) Timestamps {
	return Timestamps{Sent: now, Echo: p.sent, HeldMs: now - p.arrived}
}

// Receive takes those of a message from the peer.
func (p *Path) Receive(t Timestamps, now int64) {
	if t.Sent >= p.sent {
		p.sent = t.Sent
		p.arrived = now
	}
}

// Measure samples the round-trip time. The echo must be of this process's own clock.
func (p *Path) Measure(t Timestamps, now, tick int64) {
	roundTripMs := t.RoundTripMs(now)
	if p.measuredAt != tick || roundTripMs < p.roundTripMs {
		p.roundTripMs = roundTripMs
		p.measuredAt = tick
	}
}
