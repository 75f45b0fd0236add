package clock

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// MaxStampBytes bounds an encoded Stamp. Most take 15.
const MaxStampBytes = 8 * binary.MaxVarintLen64

// Append appends five of the stamp's numbers as signed varints, then SetBacks with the flag,
// and last TakenBack, which is left out until the date has gone back. That is never negative,
// so minus Restarts can come before it, unless there are none.
func (s Stamp) Append(to []byte) []byte {
	for _, number := range [...]int64{s.Date, s.Elapsed, s.Jumped, s.Doubt, s.Outage} {
		to = binary.AppendVarint(to, number)
	}
	packed := s.SetBacks << 1
	if s.Set {
		packed |= 1
	}
	to = binary.AppendUvarint(to, packed)
	if s.SetBacks == 0 {
		return to
	}
	if s.Restarts != 0 {
		to = binary.AppendVarint(to, -int64(s.Restarts))
	}
	return binary.AppendVarint(to, s.TakenBack)
}

// ReadStamp reads what Append wrote.
func ReadStamp(r *wire.Reader) Stamp {
	s := Stamp{Date: r.Varint(), Elapsed: r.Varint(), Jumped: r.Varint(), Doubt: r.Varint(), Outage: r.Varint()}
	packed := r.Uvarint()
	s.SetBacks = packed >> 1
	s.Set = packed&1 == 1
	if s.SetBacks != 0 {
		s.TakenBack = r.Varint()
	}
	if s.TakenBack < 0 {
		s.Restarts, s.TakenBack = uint64(-s.TakenBack), r.Varint()
	}
	return s
}
