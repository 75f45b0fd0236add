package replica

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/order"
)

func TestWhatCannotBeReadChangesNothingEvenInPart(t *testing.T) {
	issue := ProposeOrders(inTreasury(3, order.Issue{Number: 2, Amount: 1}, fuzzed.Trustees...))
	for _, proposal := range [][]byte{
		nil, {0}, {99}, {kindOrders, 1}, {kindSlices, 9}, {kindPause}, {kindFence, 1}, slices.Concat(issue, []byte{0, 0}),
	} {
		r := loneReplica(t)
		digest := r.Store.Digest()
		index := r.Store.Applied().Index
		if err := applyNext(r, proposal); err != nil {
			t.Fatalf("%x stopped the replica: %v", proposal, err)
		}
		if r.Store.Digest() != digest || r.Store.Applied().Index != index+1 || r.counts.meaningless.Load() == nil {
			t.Errorf("%x changed the ledger, was not passed, or went unnoticed", proposal)
		}
	}
}

func TestAProposalOfANewerVersionIsNeverSkipped(t *testing.T) {
	r := loneReplica(t)
	index := r.Store.Applied().Index
	err := applyNext(r, ProposeStatement(), []byte(newerPrefix+"\x02"))
	if !errors.Is(err, errNewerProposal) || r.Store.Applied().Index != index {
		t.Fatalf("the error is %v, and the replica has gone from entry %d to %d", err, index, r.Store.Applied().Index)
	}
}
