package replica

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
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
		return Unrecalled(failed)
	}
	answer.Replayed = answer.Err == nil
	return answer
}

// Unrecalled answers an order whose id is used, when its receipt could not be read. It keeps
// the cause only if that is an archive out of reach, since no other node will then do better.
func Unrecalled(cause error) Answer {
	if absent, ok := errors.AsType[volume.OutOfReach](cause); ok && absent.Archived {
		return Answer{Err: fmt.Errorf("%w: %w", ErrUnknown, absent)}
	}
	return Answer{Err: ErrUnknown}
}
