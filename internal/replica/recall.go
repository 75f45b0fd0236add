package replica

import (
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Apply knows that an id is used, however long ago, but reads no old history to learn
// for what. Only the node that must answer needs to know, and it looks afterwards.

// Recall completes an answer of Apply's. If the receipt is out of this replica's
// reach the answer is ErrUnknown, and the client asks another node.
func (r *Replica) Recall(signed *order.Signed, answer Answer) Answer {
	longAgo, incomplete := answer.Err.(ledger.AnsweredLongAgo)
	if !incomplete {
		return answer
	}
	failed := r.ViewStale(func(view ledger.View) error {
		answer.Receipt, answer.Err = view.Recall(signed, longAgo)
		return nil
	})
	if failed != nil || answer.Err == ledger.ErrNoReceipt {
		return Answer{Err: ErrUnknown}
	}
	answer.Replayed = answer.Err == nil
	return answer
}
