package cargo

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

func exportsTo(destination charter.RegionID, first, end uint64) Span {
	return Span{certificate.Stream{Source: 1, Destination: destination}, certificate.Interval{First: first, End: end}}
}

func TestWantedLeavesOutWhatTheCourierHasAndWhereItIsNotGoing(t *testing.T) {
	wanted := Wanted{To: []charter.RegionID{2, 3}, Except: []Span{exportsTo(2, 1000, 4000)}}
	got := wanted.Of([]Span{exportsTo(2, 0, 5000), exportsTo(3, 0, 9), exportsTo(4, 0, 9)})
	if want := []Span{exportsTo(2, 0, 1000), exportsTo(2, 4000, 5000), exportsTo(3, 0, 9)}; !slices.Equal(got, want) {
		t.Fatal(got)
	}
}

func TestCrumbsLeftByCancelsTravelAsOneSpan(t *testing.T) {
	var crumbs []Span
	for index := uint64(0); index < 9000; index += 3 {
		crumbs = append(crumbs, exportsTo(2, index, index+1))
	}
	got := Wanted{}.Of(append(crumbs, exportsTo(3, 9000, 9001)))
	if want := []Span{exportsTo(2, 0, 8998), exportsTo(3, 9000, 9001)}; !slices.Equal(got, want) {
		t.Fatal(got)
	}
}
