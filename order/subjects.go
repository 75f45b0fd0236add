package order

import "crypto/sha256"

// A Subject is what a cap, a recovery, a thaw or a reconciliation is about. Each undoes an earlier
// order, or must not repeat one, and may spend weeks on a boat or in a pocket first. So each names
// the order that it replaces, and is refused unless that is still the subject's last: a compare-and-set.
//
// It names that order by its [Order.Digest]. A date or a count would not do: a draft can
// claim a future one, and wait for it to come. Nor would an id, which a later order can take.
type Subject struct {
	Kind   Kind
	Number uint64 // the account, or for a cap the source region, or for a reconciliation zero
}

// Digest returns the name by which a later order replaces this one: the first 16 bytes of
// the SHA-256 of its content, without the generation or a [Seen]. Nobody can choose it, and a region
// carries out the same content only once, so a digest that has been replaced never comes back.
func (o *Order) Digest() ID {
	substance := *o
	substance.Generation, substance.Seen = 0, Seen{}
	sum := sha256.Sum256(substance.Content())
	return ID(sum[:len(ID{})])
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
	case Reconcile:
		return Subject{Kind: KindReconcile}, body.BooksSums()
	}
	return Subject{}, false
}

// Replacing returns an order that has a subject with the digest of the order that it replaces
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
	case Reconcile:
		if body.BooksSums() {
			body.Replaces = last
		}
		return body
	}
	return body
}
