package budget

import (
	"encoding/binary"
	"math"

	"kestrelsound.coop/islandline/internal/wire"
)

// A fixed rate fills any disk in the end, and several writers have several rates. So whoever
// has lately written more than the disks still have free is tightened, long before they are
// low. That happens when half of the room is gone, whatever the size of the disk.

// latelyMS is the time constant with which writing is forgotten. It is the notice that
// operators are given of a disk that is filling.
const latelyMS = 30 * 24 * 60 * 60 * 1000

// Room is what a region's disks have left. The zero value is plenty.
type Room struct {
	// Low is set when they are nearly full.
	Low bool
	// SpareBytes may be written before they are full. Zero means that it is not known.
	SpareBytes uint64
}

// pressure is what has been written, as a multiple of what is left.
func (r Room) pressure(written float64) float64 {
	if r.SpareBytes == 0 {
		return 0
	}
	return written / float64(r.SpareBytes)
}

// A decayingSum is the bytes that were written lately. It does not depend on the room,
// so every replica has the same.
type decayingSum struct {
	bytes float64
	at    int64
}

func (s decayingSum) valueAt(elapsed int64) float64 {
	return s.bytes * math.Exp(-float64(max(elapsed-s.at, 0))/latelyMS)
}

func (s *decayingSum) add(elapsed int64, bytes uint64) {
	s.bytes = s.valueAt(elapsed) + float64(bytes)
	s.at = elapsed
}

func (s decayingSum) append(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, math.Float64bits(s.bytes))
	return binary.AppendVarint(to, s.at)
}

func readDecayingSum(r *wire.Reader) decayingSum {
	return decayingSum{bytes: math.Float64frombits(r.Uint64()), at: r.Varint()}
}
