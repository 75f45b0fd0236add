package audit

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that has lost a volume of history confirms with gaps. Its silence there proves nothing, so
// no export in a gap is compared, and no correction is made that something in a gap could change.

// An Unchecked is a confirmation that was made without some of its region's history.
type Unchecked struct {
	From charter.RegionID `json:"from"`
	Of   charter.RegionID `json:"of"` // its trade with this region
	// Exports and Imports are the indexes that it could not read. If there are none, it lacks only proofs or purses' histories.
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

// hidden is what may lie in the gaps among one region's exports to another.
type hidden struct {
	gaps *certificate.Intervals
	// refunded are the payments of which either region lists a refund there.
	refunded map[markedExport]bool
	// unlisted is set if there may be exports there that neither lists.
	unlisted bool
}

func hiddenBetween(known *charter.Charter, source, destination confirmed) (hidden, []Missing) {
	both := pair(known, source, destination)
	h := hidden{gaps: both.gaps, refunded: map[markedExport]bool{}}
	if !source.isPartial() && !destination.isPartial() {
		return h, nil
	}
	// An export that was paid shows that the destination had the same ones before it.
	var run certificate.Interval
	var shared certificate.Intervals
	for sent, credited := range both.withGaps {
		e := cmp.Or(sent, credited)
		if !h.gaps.Contains(e.Index) {
			continue
		}
		if e.Purpose == certificate.Refund {
			h.refunded[markedExport{e.Ref, e.RefMark}] = true
		}
		if sent == nil {
			continue
		}
		if sent.Index > run.End {
			run.First = sent.Index
		}
		run.End = sent.Index + 1
		if sent.State == certificate.Paid {
			shared.Add(run)
		}
	}
	atSource := gapsIn(source.exports)
	for gap := range atSource.All() {
		h.unlisted = h.unlisted || gap.First < min(source.past.forgotBelow, destination.past.forgotBelow)
	}
	for gap := range gapsIn(destination.imports).All() {
		lostByBoth := !slices.Equal(slices.Collect(atSource.Missing(gap)), []certificate.Interval{gap})
		h.unlisted = h.unlisted || lostByBoth || gap.First < source.past.forgotBelow && !shared.Covers(gap)
	}
	return h, both.missing()
}

func (h hidden) mayRefund(payment markedExport) bool { return h.unlisted || h.refunded[payment] }

// unseen is what a region cannot see of its trade with one peer.
type unseen struct {
	sent, received hidden
	partial        bool
}

func (u unseen) reversed() unseen { return unseen{u.received, u.sent, u.partial} }

// bearsOn reports whether one of the region's corrections might be another, were there no gaps.
func (u unseen) bearsOn(d difference) bool {
	along, against := u.received, u.sent
	if d.remedy.Outward() {
		along, against = against, along
	}
	switch {
	case !u.partial:
		return false
	case d.remedy == order.ChargeLoad: // A debt is a sum over all of a purse's loads.
		return true
	case d.remedy.UndoesForgery(): // So is what a thief spent.
		return d.Purse != 0
	case d.Purpose == certificate.Refund:
		mustFit := d.remedy == order.ChargePayer || d.remedy == order.ChargePayee
		return against.gaps.Contains(d.Ref) || mustFit && along.mayRefund(markedExport{d.Ref, d.RefMark})
	}
	return d.remedy == order.CreditPayee && d.Sale != 0 && against.mayRefund(markedExport{d.Index, d.Mark})
}

// withhold sets aside those of the region's differences on which a gap bears, and returns the rest.
func (p *Plan) withhold(found []difference, u unseen, peer charter.RegionID, generation uint32) []difference {
	for _, d := range found {
		if u.bearsOn(d) {
			p.Withheld = append(p.Withheld, d.correction(peer, generation))
		}
	}
	return slices.DeleteFunc(found, u.bearsOn)
}
