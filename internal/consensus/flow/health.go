package flow

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// Health is a node's report on itself. Every message carries its sender's.
type Health struct {
	// RecentMicros is its latency in the last tick, and UsualMicros a moving average.
	RecentMicros, UsualMicros uint64
	// Unfit is set on a node that should not lead: it is slow, stands aside, or has trouble with its disk.
	Unfit bool
	// SuspectsLeader is set on a follower whose wait for this term's leader has timed out.
	SuspectsLeader bool
}

// Append appends what ReadHealth reads.
func (h Health) Append(data []byte) []byte {
	data = binary.AppendUvarint(data, h.RecentMicros)
	data = binary.AppendUvarint(data, h.UsualMicros)
	data = wire.AppendBool(data, h.Unfit)
	return wire.AppendBool(data, h.SuspectsLeader)
}

// ReadHealth reads a Health.
func ReadHealth(r *wire.Reader) Health {
	return Health{RecentMicros: r.Uvarint(), UsualMicros: r.Uvarint(), Unfit: r.Bool(), SuspectsLeader: r.Bool()}
}

// UsuallyQuickerThan reports whether one node's usual latency is clearly below another's.
func (h Health) UsuallyQuickerThan(other Health) bool {
	return mildMargin.separates(h.UsualMicros, other.UsualMicros)
}
