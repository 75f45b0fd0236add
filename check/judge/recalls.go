package judge

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// mayKeep returns the balances with which a line may leave a purse that it sends home. An order
// at the purse leaves nothing. A request from home leaves just the loads that were made after it.
func (j *judge) mayKeep(homecoming *line) (balances []charter.Amount) {
	if homecoming.Order != (order.ID{}) {
		return []charter.Amount{0}
	}
	if j.wasRestored() {
		balances = append(balances, 0) // A new generation asks again, with no order.
	}
	loads := j.loadsBefore(homecoming)
	for _, recall := range j.recalls(homecoming.account) {
		if recall.Start > homecoming.event.before {
			continue
		}
		for i := range len(loads) + 1 {
			if fallsBetween(recall, loads[:i], loads[i:]) {
				balances = append(balances, total(loads[i:]))
			}
		}
	}
	slices.Sort(balances)
	return slices.Compact(balances)
}

// A load is money that reached a purse, with the bounds on when it left home.
type load struct {
	index  uint64
	amount charter.Amount
	made   record.Span
}

// loadsBefore returns the loads that a purse had got before one of its lines, in the order in which they were made.
func (j *judge) loadsBefore(last *line) (loads []load) {
	purse := last.account
	for _, l := range purse.lines[:last.Seq-1] {
		if l.Kind == client.KindMovedIn && l.Export != nil {
			loads = append(loads, load{l.Export.Index, l.Amount, j.whenExported(purse.home, *l.Export)})
		}
	}
	slices.SortFunc(loads, func(a, b load) int { return cmp.Compare(a.index, b.index) })
	return loads
}

// whenExported bounds the time of an account's export, as far as any books tell it.
func (j *judge) whenExported(payer charter.Address, id client.ExportID) record.Span {
	for _, b := range j.books {
		if b == nil || b.accounts[payer] == nil {
			continue
		}
		for _, l := range b.accounts[payer].lines {
			if l.Kind == client.KindExported && *l.Export == id {
				return record.Span{Start: l.event.after, End: l.event.before}
			}
		}
	}
	return record.Span{End: record.Never}
}

// recalls bounds the time of each request for a purse that its home may have carried out.
func (j *judge) recalls(purse *account) (spans []record.Span) {
	for _, s := range j.orders {
		request, ok := s.Body.(order.SendHome)
		if !ok || s.from() != purse.home || request.Region != purse.Address.Region {
			continue
		}
		span := record.Span{Start: record.Never, End: record.Never}
		for _, a := range s.Attempts {
			if a.Answer == record.Applied || a.Answer == client.Unknown {
				span.Start = min(span.Start, a.Start)
			}
			if a.Answer == record.Applied {
				span.End = min(span.End, a.End)
			}
		}
		if span.Start != record.Never {
			spans = append(spans, span)
		}
	}
	return spans
}

// fallsBetween reports whether a request can have come after some loads, and before the others.
func fallsBetween(request record.Span, earlier, later []load) bool {
	return !slices.ContainsFunc(earlier, func(l load) bool { return l.made.Start > request.End }) &&
		!slices.ContainsFunc(later, func(l load) bool { return l.made.End < request.Start })
}

func total(loads []load) (sum charter.Amount) {
	for _, l := range loads {
		sum += l.amount
	}
	return sum
}
