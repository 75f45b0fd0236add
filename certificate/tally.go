package certificate

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Tally sums up a set of exports, in whatever order they were added. Two
// regions that count the same indexes with the same amounts get equal tallies;
// a double credit that hides behind a lost one of equal amount does not.
//
// The digest catches faults, not liars, who could sign any tally at all. So it
// is a cheap mix rather than a hash. Every field wraps around.
type Tally struct {
	Count, Sum uint64
	Digest     [2]uint64
}

// Add counts one export.
func (t *Tally) Add(index uint64, amount charter.Amount) {
	first := mix(mix(index) + uint64(amount))
	t.Count++
	t.Sum += uint64(amount)
	t.Digest[0] += first
	t.Digest[1] += mix(first + index)
}

// mix is one step of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Plus returns the tally of both sets together.
func (t Tally) Plus(u Tally) Tally {
	return Tally{t.Count + u.Count, t.Sum + u.Sum, [2]uint64{t.Digest[0] + u.Digest[0], t.Digest[1] + u.Digest[1]}}
}

// Minus returns the tally of this set without a part of it.
func (t Tally) Minus(u Tally) Tally {
	return Tally{t.Count - u.Count, t.Sum - u.Sum, [2]uint64{t.Digest[0] - u.Digest[0], t.Digest[1] - u.Digest[1]}}
}

// AppendBinary appends the tally's canonical bytes. It never fails.
func (t Tally) AppendBinary(b []byte) ([]byte, error) { return t.append(b), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (t *Tally) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*t = readTally(r)
	return r.Close()
}

// An empty tally is one byte, since most pairs of regions refuse nothing.
func (t Tally) append(b []byte) []byte {
	if b = wire.AppendBool(b, t != Tally{}); t == (Tally{}) {
		return b
	}
	b = appendNumbers(b, t.Count, t.Sum)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, t.Digest[0]), t.Digest[1])
}

func readTally(r *wire.Reader) Tally {
	if !r.Bool() {
		return Tally{}
	}
	t := Tally{r.Uvarint(), r.Uvarint(), [2]uint64{r.Uint64(), r.Uint64()}}
	if t == (Tally{}) {
		r.Fail("an empty tally written out")
	}
	return t
}
