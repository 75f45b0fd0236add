package report

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// noteIfLarge keeps a line of the period, if it may prove to be a large payment's.
func (r *reader) noteIfLarge(line *ledger.Posting, abroad bool) {
	if !isPayment(line, abroad) || size(line) < r.least {
		return
	}
	r.Payments = append(r.Payments, *line)
	switch {
	case r.Large == 0 && len(r.Payments) == 2*Largest:
		r.rankPayments()
	case len(r.Payments) > MostLarge:
		r.fail(ErrTooManyLarge)
	}
}

// isPayment is true of exactly one of a payment's lines in a region.
func isPayment(line *ledger.Posting, abroad bool) bool {
	return line.Kind != ledger.Corrected && line.Kind != ledger.Returned && (line.Amount < 0 || abroad)
}

func size(line *ledger.Posting) charter.Amount { return max(line.Amount, -line.Amount) }

// rankPayments puts the earlier of two equal payments first.
func (r *reader) rankPayments() {
	slices.SortStableFunc(r.Payments, func(a, b ledger.Posting) int { return cmp.Compare(size(&b), size(&a)) })
	if r.Large == 0 && len(r.Payments) > Largest {
		r.Payments = r.Payments[:Largest]
		r.least = size(&r.Payments[Largest-1]) + 1
	}
}

func (r *reader) findLoads() {
	r.loads = map[ledger.ExportID]bool{}
	for _, line := range r.Payments {
		if r.isLoad(&line) {
			r.loads[ledger.ExportID{Destination: line.Counterparty.Region, Index: line.Index}] = true
		}
	}
}

// isLoad tells a purse's load, or its return, from a payment to that region's treasury. The lines of both name account 0.
func (r *reader) isLoad(line *ledger.Posting) bool {
	to := line.Counterparty
	if line.Kind != ledger.Exported && line.Kind != ledger.Returned || to.Account != charter.Treasury || line.Account == charter.Treasury {
		return false
	}
	export, _ := r.view.Export(to.Region, line.Index)
	return export.Record.Purpose == certificate.Purse || export.Record.Purpose == certificate.Grant
}

func (r *Report) ownPurseOn(region charter.RegionID) string {
	return "own purse on " + r.regionName(region)
}
