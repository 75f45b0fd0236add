package node

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
)

func TestARejectionIsUnknownIfItsProposalMayBeAppliedAgain(t *testing.T) {
	refused := Answer{Receipt: ledger.Receipt{Refusal: ledger.InsufficientFunds}}
	first := []Answer{refused, {Err: ledger.ErrFenced}}
	if got := Answers(2, slices.Clone(first), nil); !slices.Equal(got, first) {
		t.Errorf("sent once: %+v", got)
	}
	if got := Answers(2, slices.Clone(first), consensus.ErrResent); !slices.Equal(got, []Answer{refused, {Err: ErrUnknown}}) {
		t.Errorf("sent twice: %+v", got)
	}
}
