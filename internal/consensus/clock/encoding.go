package clock

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// MaxStampBytes bounds an encoded Stamp. Most take 15.
const MaxStampBytes = 5*binary.MaxVarintLen64 + 1

// Append appends the stamp's five numbers as signed varints, and then its flag.
func (s Stamp) Append(to []byte) []byte {
	for _, number := range [...]int64{s.Date, s.Elapsed, s.Jumped, s.Doubt, s.Outage} {
		to = binary.AppendVarint(to, number)
	}
	packed := s.SetBacks << 1
	if s.Set {
		packed |= 1
	}
	return binary.AppendUvarint(to, packed)
}

// ReadStamp reads what Append wrote.
func ReadStamp(r *wire.Reader) Stamp {
	s := Stamp{Date: r.Varint(), Elapsed: r.Varint(), Jumped: r.Varint(), Doubt: r.Varint(), Outage: r.Varint()}
	packed := r.Uvarint()
	s.SetBacks = packed >> 1
	s.Set = packed&1 == 1
	return s
}
