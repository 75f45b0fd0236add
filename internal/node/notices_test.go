package node

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

func TestANoticeIsProposedOnlyWhileItIsNeitherHeldNorOnItsWay(t *testing.T) {
	r := loneReplica(t)
	amendment := fuzzed.Sign(fuzzed.Charter.Next(charter.Amendment{Trustees: &fuzzed.Charter.Trustees}).Draft())
	var proposed []func(any, error)
	var verdicts []error
	offerTwice := func() {
		for range 2 {
			r.OfferNotice(amendment,
				func(_ []byte, _ consensus.Lane, done func(any, error)) { proposed = append(proposed, done) },
				func(verdict error) { verdicts = append(verdicts, verdict) })
		}
	}

	offerTwice()
	proposed[0](nil, consensus.ErrUnknown)
	offerTwice()
	if err := applyNext(r, ProposeNotice(amendment)); err != nil {
		t.Fatal(err)
	}
	proposed[1](Noticed{}, nil)
	offerTwice()

	if want := []error{ErrUnknown, ErrUnknown, nil, nil, nil, nil}; len(proposed) != 2 || !slices.Equal(verdicts, want) {
		t.Errorf("%d proposals gave %v, want 2 to give %v", len(proposed), verdicts, want)
	}
}
