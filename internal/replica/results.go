package replica

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
)

// An Answer is what became of an order. If Err is nil, Receipt is its durable
// outcome, carried out or refused. Otherwise Err is ErrBusy, ErrUnknown, or a
// rejection that changed nothing and left the id unused.
type Answer struct {
	Receipt  ledger.Receipt
	Replayed bool
	Err      error
}

// Imported is what became of a slice.
type Imported struct {
	Counts ledger.Counts
	Err    error
}

// Noticed is what became of a notice, or a seal.
type Noticed struct{ Err error }

// Meaningless is the result of a proposal that cannot be read. Its checksum held, so
// every replica has the same bytes, and none changes anything. No sound node makes one.
type Meaningless struct{ Why error }

// Answers says what became of so many orders, given how their proposal ended.
//
// A receipt is the same however often the order is applied, but a rejection is not: the
// key may be added, or the fence lifted, before another copy of the proposal comes.
// So if there may be one, the order's outcome is unknown.
func Answers(orders int, result any, err error) []Answer {
	if consensus.Failure(err) != nil {
		return slices.Repeat([]Answer{{Err: BusyOrUnknown(err)}}, orders)
	}
	answers, understood := result.([]Answer)
	if !understood {
		return slices.Repeat([]Answer{{Err: ErrUnknown}}, orders)
	}
	if err == consensus.ErrResent {
		for i := range answers {
			if _, longAgo := answers[i].Err.(ledger.AnsweredLongAgo); longAgo {
				answers[i].Err = ledger.AnsweredLongAgo{Otherwise: ErrUnknown}
			} else if answers[i].Err != nil {
				answers[i].Err = ErrUnknown
			}
		}
	}
	return answers
}
