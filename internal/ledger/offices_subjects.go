package ledger

import "kestrelsound.coop/islandline/order"

// A lastOrder is the digest of the latest cap, recovery, freeze or reconciliation of one [order.Subject].
type lastOrder order.ID

func (id *lastOrder) code(c *coder) { c.fixed(id[:]) }

// Last returns the digest of the order that the next about a subject must replace, or zero if there has been none.
func (v View) Last(subject order.Subject) order.ID {
	var last lastOrder
	v.get(lastOrderTable, key(uint64(subject.Kind), subject.Number), &last)
	return order.ID(last)
}

// Replacing is [order.Replacing], for the books as they stand.
func (v View) Replacing(body order.Body) order.Body {
	subject, replaces := order.SubjectOf(body)
	if !replaces {
		return body
	}
	return order.Replacing(v.Last(subject), body)
}

func (l *Ledger) superseded(body order.Body, replaces order.ID) bool {
	subject, must := order.SubjectOf(body)
	return must && replaces != l.view.Last(subject)
}

func (l *Ledger) noteLast(o *order.Order) {
	subject, _ := order.SubjectOf(o.Body)
	l.noteLastOf(subject, o)
}

func (l *Ledger) noteLastOf(subject order.Subject, o *order.Order) { l.putLast(subject, o.Digest()) }

func (l *Ledger) putLast(subject order.Subject, digest order.ID) {
	last := lastOrder(digest)
	l.put(lastOrderTable, key(uint64(subject.Kind), subject.Number), &last)
}
