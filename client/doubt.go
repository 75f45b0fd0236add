package client

// An Earlier says what an earlier attempt that got no answer shares with the latest.
type Earlier string

// The kinds of earlier attempt.
const (
	NoEarlier Earlier = "none"
	SameBytes Earlier = "same bytes"
	SameID    Earlier = "same id" // It may have had other signatures, or another deadline.
)

// EarlierIf returns NoEarlier unless there was such an attempt.
func EarlierIf(was bool, kind Earlier) Earlier {
	if was {
		return kind
	}
	return NoEarlier
}

// LeavesDoubt reports whether an order may have been applied, though its latest attempt met this problem.
// A refusal speaks for every copy of the same bytes, and only a receipt for the whole id.
// Every client is held to the same rule by testdata/doubt.json.
func (p *Problem) LeavesDoubt(earlier Earlier) bool {
	switch earlier {
	case NoEarlier:
		return p.Answer == Unknown
	case SameBytes:
		return p.Answer != Refused
	}
	return p.Answer != Refused || p.Receipt == nil
}
