package charter

import "encoding/hex"

// An Anchor tells apart the travel purses that one account has had in a region. It is a hash
// of the keys that founded the purse. A purse that was opened at level 1 has the anchor zero.
type Anchor [16]byte

// IsZero reports whether the anchor names no founders.
func (a Anchor) IsZero() bool { return a == Anchor{} }

func (a Anchor) String() string                   { return hex.EncodeToString(a[:]) }
func (a Anchor) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, a[:]), nil }
func (a *Anchor) UnmarshalText(text []byte) error { return DecodeHex(a[:], text, "an anchor") }
