package order

// A Subject is what a cap, a recovery or a thaw is about. Each undoes an earlier order, and
// may spend weeks on a boat or in a pocket first. So each names the order that it replaces,
// and is refused unless that is still the subject's last: a compare-and-set.
//
// A date or a count would not do. A draft can claim a future one, and wait for it to come.
type Subject struct {
	Kind   Kind
	Number uint64 // the account, or for a cap, the source region
}

// SubjectOf returns false for an order that replaces none.
func SubjectOf(body Body) (Subject, bool) {
	switch body := body.(type) {
	case SetCap:
		return Subject{KindSetCap, uint64(body.Source)}, true
	case Recover:
		return Subject{KindRecover, uint64(body.Account)}, true
	case Freeze:
		return Subject{KindFreeze, uint64(body.Account)}, !body.Frozen
	}
	return Subject{}, false
}

// Replacing returns a cap, a recovery or a thaw with the order that it replaces
// filled in, and any other order as it is.
func Replacing(last ID, body Body) Body {
	switch body := body.(type) {
	case SetCap:
		body.Replaces = last
		return body
	case Recover:
		body.Replaces = last
		return body
	case Freeze:
		if !body.Frozen {
			body.Replaces = last
		}
		return body
	}
	return body
}
