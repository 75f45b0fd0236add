package replica

import (
	"runtime"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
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

func TestALongStatementWaitsBehindPayments(t *testing.T) {
	for gaps, want := range map[uint64]consensus.Lane{10: consensus.Urgent, 10_000: consensus.Bulk} {
		statement := &certificate.Statement{Network: fuzzed.Charter.Network, Region: 2, Number: 1, Pairs: []certificate.Pair{{Peer: 1}}}
		for i := range gaps {
			statement.Pairs[0].ExportsReceived.Add(certificate.Interval{First: 2 * i, End: 2*i + 1})
		}
		var lanes []consensus.Lane
		loneReplica(t).OfferNotice(statement.Seal(certificatetest.Sign(fuzzed, 2, statement)),
			func(_ []byte, lane consensus.Lane, _ func(any, error)) { lanes = append(lanes, lane) },
			func(verdict error) { t.Errorf("it was not proposed: %v", verdict) })
		if !slices.Equal(lanes, []consensus.Lane{want}) {
			t.Errorf("a statement with %d gaps took the lanes %v, want %v", gaps, lanes, want)
		}
	}
}

func TestWhoeverSeesAnAmendmentInTheLedgerFindsItInTheCharter(t *testing.T) {
	amendment := fuzzed.Sign(fuzzed.Charter.Next(charter.Amendment{Trustees: &fuzzed.Charter.Trustees}).Draft())
	for range 50 {
		r := loneReplica(t)
		before := r.Store.Applied().Index
		applied := make(chan error, 1)
		go func() { applied <- applyNext(r, ProposeNotice(amendment)) }()
		for r.Store.Applied().Index == before && len(applied) == 0 {
			runtime.Gosched()
		}
		number := r.Charter().Number
		if err := <-applied; err != nil || number != 1 {
			t.Fatalf("the store had the amendment, and the charter was number %d (%v)", number, err)
		}
	}
}
