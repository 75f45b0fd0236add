package node

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

func TestARejectionIsUnknownIfItsProposalMayBeAppliedAgain(t *testing.T) {
	refused := replica.Answer{Receipt: ledger.Receipt{Refusal: ledger.InsufficientFunds}}
	first := []replica.Answer{refused, {Err: ledger.ErrFenced}}
	if got := replica.Answers(2, slices.Clone(first), nil); !slices.Equal(got, first) {
		t.Errorf("sent once: %+v", got)
	}
	if got := replica.Answers(2, slices.Clone(first), consensus.ErrResent); !slices.Equal(got, []replica.Answer{refused, {Err: replica.ErrUnknown}}) {
		t.Errorf("sent twice: %+v", got)
	}
}
