package ingress

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// What it takes every replica to apply things, very roughly in microseconds. A turn at a
// core is timed as it runs, but these are needed before anything has been applied.
const (
	// A local payment is applied faster than a region can check its signature, so it
	// does not pile up in the log. Each stretch of a long order costs as much.
	paymentWork = 1
	exportWork  = 16 // It writes rows.
	cancelWork  = 48 // It reads them too, and works out an old root. A refund reads as much.
	purseWork   = 32 // to tell one purse of a change, with its deed
	// checkpointWork is for its three signatures.
	checkpointWork = 512

	shortOrderBytes, bytesPerWork = 512, 32

	// fullLoad is about the most that a payment should find ahead of it in one piece.
	fullLoad = certificate.MaxRecords * paymentWork
)

func (o *Orders) workOf(signed *order.Signed) int {
	work := paymentWork
	switch body := signed.Body.(type) {
	case order.Pay:
		if body.To.Region != o.replica.Region() {
			work = exportWork
		}
	case order.PayRun:
		work = len(body.Rows) * exportWork
	case order.Collect:
		work = len(body.Rows) * exportWork
	case order.GiveMandate, order.EndMandate:
		work = cancelWork
	case order.AddKey, order.RevokeKey, order.ConfineKey, order.LoadPurse, order.SendHome, order.Standing, order.EndStanding, order.SetLimit:
		work = exportWork
	}
	if readsOldRows(signed) {
		work = cancelWork
	}
	return min(max(work, (signed.Size()-shortOrderBytes)/bytesPerWork), requestWork)
}

func readsOldRows(signed *order.Signed) bool {
	switch signed.Body.(type) {
	case order.Cancel, order.Refund:
		return true
	}
	return false
}

// workOnPurses is that of telling a traveller's purses of an order. It is capped, so that
// their window holds four of the widest travellers' orders.
func (o *Orders) workOnPurses(signed *order.Signed) (work int) {
	account := signed.Account
	switch body := signed.Body.(type) {
	case order.AddKey, order.RevokeKey, order.ConfineKey, order.SetLimit:
	case order.Recover:
		account = body.Account
	case order.Freeze:
		account = body.Account
	case order.GrantLimit:
		account = body.Account
	default:
		return 0
	}
	_ = o.replica.ViewStale(func(view ledger.View) error { // If that fails, it counts as any other member's.
		work = min(len(view.Purses(account))*purseWork, requestWork/2)
		return nil
	})
	return work
}
