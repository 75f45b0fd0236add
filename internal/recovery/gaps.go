package recovery

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A region that has lost a volume of history confirms with gaps. Its silence there proves nothing, so
// no export in a gap is compared, and the trustees must approve each adjustment that something in a gap could change.

// An Unchecked is a confirmation that was made without some of its region's history.
type Unchecked struct {
	From charter.RegionID `json:"from"`
	Of   charter.RegionID `json:"of"` // its trade with this region
	// Exports and Imports are the indexes that it could not read. If there are none, it lacks only proofs.
	Exports []certificate.Interval `json:"exports"`
	Imports []certificate.Interval `json:"imports"`
}

func (p *Plan) noteUnchecked(from, of charter.RegionID, books confirmed) {
	if books.isPartial() {
		p.Unchecked = append(p.Unchecked, Unchecked{from, of, slices.Collect(gapsIn(books.exports).All()), slices.Collect(gapsIn(books.imports).All())})
	}
}

func (c confirmed) isPartial() bool {
	partial := func(page filedPage) bool { return page.Partial }
	return slices.ContainsFunc(c.exports, partial) || slices.ContainsFunc(c.imports, partial)
}

// gapsIn takes each index from the first of some joined pages to cover it, in each of several books.
func gapsIn(books ...[]filedPage) *certificate.Intervals {
	gaps := new(certificate.Intervals)
	for _, pages := range books {
		var end uint64
		for _, page := range pages {
			for _, gap := range page.Gaps {
				gaps.Add(certificate.Interval{First: max(gap.First, end), End: gap.End})
			}
			end = page.Covers.End
		}
	}
	return gaps
}
