package judge

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// homecomings holds what a purse sent home to what was asked for. An order at the purse leaves nothing.
// A request from home leaves just the loads that were made after it, and explains only one line.
func (j *judge) homecomings(purse *account) {
	requests := j.recalls(purse)
	restored := slices.ContainsFunc(j.Ledgers, func(l *record.Ledger) bool { // A third region's restore excuses nothing.
		return l.Restore != nil && (l.Region == purse.Address.Region || l.Region == purse.home.Region)
	})
	explained := pairing{fits: map[*line][]int{}, taken: map[int]*line{}}
	for i, l := range purse.lines {
		if l.Kind != client.KindExported || l.other != purse.home {
			continue
		}
		// What a new generation has stranded is sent again by itself, and alone.
		again := l.Order == (order.ID{}) && purse.strandedBefore(i) == -l.Amount && restored
		explained.fits[l] = j.requestsThatFit(l, requests)
		var right bool
		switch {
		case l.Order != (order.ID{}), j.wasRetiredBy(purse, i), j.forwards(purse, i):
			right = l.Balance == 0
		case restored: // A new generation asks again, with no order, and repeats older requests.
			right = l.Balance == 0 || len(explained.fits[l]) > 0
		default:
			right = explained.add(l, map[int]bool{})
		}
		j.demand(promise.Purses, right || again, "purse %s went home at line %d and kept %d, which no request of its own explains", j.name(purse.Address), l.Seq, l.Balance)
	}
	if !j.Settled || restored {
		return
	}
	for _, request := range requests {
		if request.End != record.Never {
			j.demand(promise.Purses, j.wasHonoured(request, purse), "purse %s was asked for in %v, and never came down to its later loads", j.name(purse.Address), request)
		}
	}
}

// wasRetiredBy reports whether a purse of level 1 had lost its owner's key within so many lines, in a run with a switch.
// Her own revocation at the purse is no retirement.
func (j *judge) wasRetiredBy(purse *account, lines int) bool {
	return j.Switched != 0 && purse.isPurse && purse.Summary.Anchor.IsZero() && slices.ContainsFunc(purse.lines[:lines], func(l *line) bool {
		return l.Kind == "key_revoked" && l.Order == (order.ID{}) && l.Memo == j.FirstKeys[purse.home].String() && l.event.before > j.Switched
	})
}

// forwards reports whether a line sends on just what a purse has been paid since it went home, as from level 4 it does.
func (j *judge) forwards(purse *account, at int) bool {
	if at < 2 || purse.lines[at].event.before < j.Switched {
		return false
	}
	sent, paid := purse.lines[at-2], purse.lines[at-1]
	return sent.Kind == client.KindExported && sent.other == purse.home && sent.Balance == 0 && paid.Kind != client.KindMovedIn
}

// strandedBefore sums the homecomings of earlier generations among the returns that come just before a line.
func (purse *account) strandedBefore(at int) (sum charter.Amount) {
	generation := certificate.GenerationOf(purse.lines[at].Export.Index)
	for _, l := range slices.Backward(purse.lines[:at]) {
		if l.Kind != client.KindReturned {
			break
		}
		if l.other == purse.home && certificate.GenerationOf(l.Export.Index) < generation {
			sum += l.Amount
		}
	}
	return sum
}

// requestsThatFit returns the positions of those that would have left a purse as one of its lines does.
func (j *judge) requestsThatFit(homecoming *line, requests []record.Span) (fit []int) {
	loads := j.loadsBefore(homecoming)
	for position, request := range requests {
		if request.Start > homecoming.event.before {
			continue
		}
		for i := range len(loads) + 1 {
			if total(loads[i:]) == homecoming.Balance && fallsBetween(request, loads[:i], loads[i:]) {
				fit = append(fit, position)
			}
		}
	}
	return fit
}

// A pairing gives each line a request of its own, among those that fit it.
type pairing struct {
	fits  map[*line][]int
	taken map[int]*line
}

// add finds a line a request, if need be by moving earlier lines to others. It is a step of bipartite matching.
func (p pairing) add(l *line, visited map[int]bool) bool {
	for _, request := range p.fits[l] {
		if visited[request] {
			continue
		}
		visited[request] = true
		if p.taken[request] == nil || p.add(p.taken[request], visited) {
			p.taken[request] = l
			return true
		}
	}
	return false
}

// wasHonoured reports whether, at some time after a request, a purse held no more than
// the loads that may be later than it, and from then on took no load that is surely earlier.
func (j *judge) wasHonoured(request record.Span, purse *account) (honoured bool) {
	var balance, later charter.Amount
	for _, l := range purse.lines {
		if balance <= later && l.event.before >= request.Start {
			honoured = true
		}
		balance = l.Balance
		if l.Kind != client.KindMovedIn || l.Export == nil {
			continue
		}
		if j.whenExported(purse.home, *l.Export).End < request.Start {
			honoured = false
		} else {
			later += l.Amount
		}
	}
	return honoured || balance <= later
}

// A load is money that reached a purse, with the bounds on when it left home.
type load struct {
	index  uint64
	amount charter.Amount
	made   record.Span
}

// loadsBefore returns the loads that a purse had got before one of its lines, in the order in which they were made.
// A correction may have brought one.
func (j *judge) loadsBefore(last *line) (loads []load) {
	purse := last.account
	for _, l := range purse.lines[:last.Seq-1] {
		if l.Kind == client.KindMovedIn && l.Export != nil {
			loads = append(loads, load{l.Export.Index, l.Amount, j.whenExported(purse.home, *l.Export)})
		} else if id, named := l.correctedExport(); named && l.Amount > 0 {
			if debit := j.debitOf(purse.home, id); debit != nil && debit.other.Account == charter.Treasury {
				loads = append(loads, load{id.Index, l.Amount, j.whenExported(purse.home, id)})
			}
		}
	}
	slices.SortFunc(loads, func(a, b load) int { return cmp.Compare(a.index, b.index) })
	return loads
}

// whenExported bounds the time of an account's export, as far as any books tell it.
func (j *judge) whenExported(payer charter.Address, id client.ExportID) record.Span {
	if debit := j.debitOf(payer, id); debit != nil {
		return record.Span{Start: debit.event.after, End: debit.event.before}
	}
	return record.Span{End: record.Never}
}

// debitOf returns the line of an account's export in any books, or nil.
func (j *judge) debitOf(payer charter.Address, id client.ExportID) *line {
	for _, b := range j.books {
		if b == nil || b.accounts[payer] == nil {
			continue
		}
		for _, l := range b.accounts[payer].lines {
			if l.Kind == client.KindExported && *l.Export == id {
				return l
			}
		}
	}
	return nil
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
