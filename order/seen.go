package order

import (
	"encoding/binary"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Setting is something about an account that each order overwrites: its daily limit, its standing allowance
// in one region, its mandates, or its freeze. An order that arrives late would undo a newer one. So it may name
// the setting as its signer saw it, and is refused if that has changed: a compare-and-set.
type Setting struct {
	Kind    Kind // KindSetLimit, KindStanding, KindGiveMandate or KindFreeze
	Account charter.AccountID
	Region  charter.RegionID // of an allowance
}

// Setting returns the setting that an order is about, if it is about one.
func (o *Order) Setting() (Setting, bool) {
	switch body := o.Body.(type) {
	case SetLimit:
		return Setting{Kind: KindSetLimit, Account: o.Account}, true
	case GrantLimit:
		return Setting{Kind: KindSetLimit, Account: body.Account}, true
	case Standing:
		return Setting{KindStanding, o.Account, body.Region}, true
	case EndStanding:
		return Setting{KindStanding, o.Account, body.Region}, true
	case SendHome: // A recall ends the allowance too.
		return Setting{KindStanding, o.Account, body.Region}, body.Region != o.Region
	case GiveMandate, EndMandate:
		return Setting{Kind: KindGiveMandate, Account: o.Account}, true
	case Freeze:
		return Setting{Kind: KindFreeze, Account: body.Account}, true
	}
	return Setting{}, false
}

// MayName reports whether the order may have a [Seen]. A thaw may not, since it names its freeze
// by [Freeze.Replaces]. Nor may a recall or the end of a mandate, which like a revocation are better late than never.
func (o *Order) MayName() bool {
	switch body := o.Body.(type) {
	case SetLimit, GrantLimit, Standing, EndStanding, GiveMandate:
		return true
	case Freeze:
		return body.Frozen
	}
	return false
}

// Outdates reports whether the order gives its setting a new version. A freeze
// does not, so that of two registrars who freeze one account neither is refused.
func (o *Order) Outdates() bool {
	_, sets := o.Setting()
	freeze, _ := o.Body.(Freeze)
	return sets && !freeze.Frozen
}

// A Seen is the version of a [Setting]: the time at which the last order about it was decided, in
// six bytes, and then the first ten of that order's digest. Zero names no version.
type Seen [16]byte

// NeverSet is the version of a setting that no order has changed at level 4.
var NeverSet = Seen{6: 'n', 'e', 'v', 'e', 'r'}

// namesSeen stands where an order's kind would, if a [Seen] comes before its body.
const namesSeen = datedRefund + 1

// seenBytes is what a [Seen] adds to an order.
const seenBytes = 1 + len(Seen{})

// SeenAfter returns the version that the order gives its setting, if it is decided at some time.
func (o *Order) SeenAfter(decided charter.Time) (seen Seen) {
	digest := o.Digest()
	binary.BigEndian.PutUint64(seen[:], uint64(decided)<<16)
	copy(seen[6:], digest[:])
	return seen
}

// Time returns when the setting got this version, by its region's clock.
func (s Seen) Time() charter.Time { return charter.Time(binary.BigEndian.Uint64(s[:]) >> 16) }

// IsZero reports whether no version is named.
func (s Seen) IsZero() bool { return s == Seen{} }

// MarshalText writes 32 hexadecimal digits.
func (s Seen) MarshalText() ([]byte, error) { return ID(s).MarshalText() }

// UnmarshalText reads what MarshalText wrote.
func (s *Seen) UnmarshalText(text []byte) error { return (*ID)(s).UnmarshalText(text) }

// AppendTerms appends what the order has seen, if anything, and then its body, as they stand in its content.
func (o *Order) AppendTerms(to []byte) []byte {
	if !o.Seen.IsZero() {
		to = append(append(to, namesSeen), o.Seen[:]...)
	}
	return AppendBody(to, o.Body)
}

// ParseTerms reads what AppendTerms wrote.
func (o *Order) ParseTerms(data []byte) error {
	r := wire.NewReader(data)
	o.readTerms(r, len(data) > 0 && data[0] == namesSeen)
	return r.Close()
}

func (o *Order) readTerms(r *wire.Reader, named bool) {
	if named {
		r.Byte()
		if o.Seen = Seen(readID(r)); o.Seen.IsZero() {
			r.Fail("a version of zero is left out")
		}
	}
	o.Body = readBody(r)
}

func (o *Order) checkSeen() error {
	if !o.Seen.IsZero() && !o.MayName() {
		return fmt.Errorf("%w: only an order about a limit or an allowance, a mandate or a freeze, names what its signer saw", ErrMalformed)
	}
	return nil
}
