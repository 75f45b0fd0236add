package cargo

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

func TestMarksAreSealedFromLevel4AndMustLieWithinTheirParcel(t *testing.T) {
	slice, cancels := trickle(5, ""), certificate.Interval{First: 7, End: 9}
	reopen := func(level charter.Level, marked ...certificate.Interval) (Contents, error) {
		network, marks := *islands.Charter, new(certificate.Intervals)
		network.Level = level
		for _, run := range marked {
			marks.Add(run)
		}
		frame := must(SealBehind(cancels, &network, 4, islands.Regions[1].Nodes[4], Contents{slice, marks}))
		return must(Parse(frame)).Parcel.Contents(secretsOf(2, 1))
	}
	for _, marked := range [][]certificate.Interval{nil, {{First: 0, End: 1}, {First: 3, End: 5}}} {
		got, err := reopen(charter.Level4, marked...)
		if err != nil || !bytes.Equal(got.Slice, slice) || got.Cancelled == nil || !slices.Equal(slices.Collect(got.Cancelled.All()), marked) {
			t.Errorf("%v came back as %v (%v)", marked, got.Cancelled, err)
		}
		if got, err := reopen(charter.Level3, marked...); err != nil || got.Cancelled != nil {
			t.Errorf("at level 3, %v came back as %v (%v)", marked, got.Cancelled, err)
		}
	}
	if _, err := reopen(charter.Level4, certificate.Interval{First: 4, End: 6}); !errors.Is(err, ErrForged) {
		t.Errorf("a mark beyond the parcel gave %v", err)
	}
}
