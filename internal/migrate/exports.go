package migrate

import (
	"fmt"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/migrate/opening"
	"kestrelsound.coop/islandline/internal/sale"
)

// checkStreams refuses what only the old release can settle, since that takes its archive.
func (p *Plan) checkStreams(source, destination *Region) error {
	out := source.tradeWith(destination)
	generation := p.Charter.Region(source.Region).Generation + p.Charter.Region(destination.Region).Generation
	switch {
	case out.Halted:
		return fmt.Errorf("%s has halted a stream with %s: restart and reconcile it under its own release", source.Name, destination.Name)
	case out.Generation != generation:
		return fmt.Errorf("%s has not heard that its streams with %s were restarted: give it the amendments under its own release", source.Name, destination.Name)
	case len(out.Pending) > 0 && out.Pending[0].Index < certificate.Floor(generation):
		return fmt.Errorf("%s has exports to %s that a restart stranded: let the two exchange cargo under their own release", source.Name, destination.Name)
	}
	return nil
}

// settleExports gives each pending export the fate that its destination gave it. One that has none yet
// is sent again, unless its payer no longer wants it there.
func (p *Plan) settleExports(source, destination *Region) error {
	out, in := source.tradeWith(destination), destination.tradeWith(source)
	recalled := source.recalledLoads(destination)
	credited := out.Delivered
	for _, e := range out.Pending {
		verdict, refused := in.Refused[e.Index]
		switch {
		case refused:
		case contains(in.Received, e.Index) && !contains(in.Waiting, e.Index):
			verdict = certificate.Imported
			credited.Add(e.Index, e.Amount)
		case e.Cancelled:
			verdict = certificate.Cancelled
		case e.Purpose == certificate.Purse && e.Index < recalled[e.Payer]:
			verdict = certificate.Recalled
		case e.Purpose == certificate.Grant:
			verdict = certificate.Stranded // Its holder will ask again.
		default:
			if e.Purpose == certificate.Payment {
				payer, payee := charter.Address{Region: source.Region, Account: e.Payer}, charter.Address{Region: e.Destination, Account: e.Payee}
				e.Sale = sale.PaidEarlier(p.Charter, e.Order, payer, payee, e.Amount, e.Memo)
			}
			source.Resent = append(source.Resent, e)
			continue
		}
		source.close(e, verdict)
	}
	if credited != in.Imported {
		return fmt.Errorf("the books disagree: %s credited %d exports from %s, which are not the %d that %[3]s sent under those numbers. Some books are out of date, or a stream has forked",
			destination.Name, in.Imported.Count, source.Name, credited.Count)
	}
	return nil
}

// contains takes intervals in ascending order.
func contains(runs []certificate.Interval, index uint64) bool {
	at := sort.Search(len(runs), func(i int) bool { return runs[i].End > index })
	return at < len(runs) && runs[at].Contains(index)
}

// close does to the region's sums what the outcome would have done. The ledger writes the line of a return.
func (r *Region) close(e opening.Export, verdict certificate.Verdict) {
	e.Settled, e.Verdict, e.Cancelled = max(r.Time, 1), verdict, false
	r.Closed = append(r.Closed, e)
	switch {
	case !verdict.Refused():
		if at := slices.IndexFunc(r.Caps, func(c opening.Cap) bool { return c.Source == e.Destination }); at >= 0 {
			r.Caps[at].Inflow -= e.Amount
		}
	case e.Purpose == certificate.Refund:
		for i := range r.Refunded {
			if of := &r.Refunded[i]; of.Payee == e.Payer && of.Source == e.Destination && of.Number == e.Ref {
				of.Amount -= e.Amount
			}
		}
	case e.Purpose == certificate.Grant:
		for i := range r.Standings {
			if terms := &r.Standings[i]; terms.Account == e.Payer && terms.Region == e.Destination && e.Index >= terms.FirstExport {
				terms.Granted -= e.Amount
			}
		}
	}
}
