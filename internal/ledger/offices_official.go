package ledger

import (
	"crypto/sha256"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Whether an officer may use an id depends on who used it before, and for what. Apply
// cannot count on reading old history, so it keeps a summary of each of the treasury's
// orders in a table. They are few beside the members'.
type officialOrder struct {
	Receipt     Receipt
	Signers     []charter.Key
	Fingerprint [sha256.Size]byte // equal for orders that are the same
	Body        [sha256.Size]byte // its hash
}

// officialOrders are those under one id, oldest first.
type officialOrders []officialOrder

func (all *officialOrders) code(c *coder) {
	list(c, (*[]officialOrder)(all), func(o *officialOrder) {
		number(c, &o.Receipt.Time)
		number(c, &o.Receipt.Refusal)
		number(c, &o.Receipt.Balance)
		number(c, &o.Receipt.Number)
		list(c, &o.Signers, func(signer *charter.Key) { c.fixed(signer[:]) })
		c.fixed(o.Fingerprint[:])
		c.fixed(o.Body[:])
	})
}

func (v View) officialOrders(id order.ID) (all officialOrders) {
	v.get(officialTable, id[:], &all)
	return all
}

func (l *Ledger) recordOfficial(signed *order.Signed, receipt Receipt) {
	all := append(l.view.officialOrders(signed.ID), officialOrder{
		Receipt: receipt, Signers: signed.Keys(), Fingerprint: signed.Fingerprint(), Body: hashOfBody(signed),
	})
	l.put(officialTable, signed.ID[:], &all)
}

// hashOfBody leaves out a payment's deadline, which whoever retries it works out afresh.
func hashOfBody(signed *order.Signed) [sha256.Size]byte {
	body := order.Undated(signed.Body)
	if pay, is := body.(order.Pay); is {
		pay.DeliverBy = 0
		body = pay
	}
	return sha256.Sum256(order.AppendBody(nil, body))
}

// answered returns the receipt of the very order, or else the newest.
func (all officialOrders) answered(signed *order.Signed) (r Receipt, known, same bool) {
	if len(all) == 0 {
		return Receipt{}, false, false
	}
	fingerprint := signed.Fingerprint()
	for _, decided := range all {
		if decided.Fingerprint == fingerprint {
			return decided.Receipt, true, true
		}
	}
	return all[len(all)-1].Receipt, true, false
}

// mayShareID reports whether a new order may have an id that another has. One of its
// officers must not have used it yet.
func (l *Ledger) mayShareID(signed *order.Signed) bool {
	if signed.Account != charter.Treasury {
		return false
	}
	fresh := l.EntitledSigners(signed)
	body := hashOfBody(signed)
	for _, decided := range l.view.officialOrders(signed.ID) {
		if decided.Receipt.Refusal == Accepted && decided.Body == body {
			return false // An officer is retrying another's order under a new deadline.
		}
		fresh = slices.DeleteFunc(fresh, func(key charter.Key) bool { return slices.Contains(decided.Signers, key) })
	}
	return len(fresh) > 0
}
