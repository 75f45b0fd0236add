package judge

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// reads holds each read to the final histories, and to what had been acknowledged before it.
func (j *judge) reads(b *books) {
	// Acknowledgements alone have set the events' times so far.
	acknowledged := map[*account][]record.Time{}
	for _, a := range b.accounts {
		soonest := make([]record.Time, len(a.lines)+1) // at i, the first acknowledgement of any line after the i-th
		soonest[len(a.lines)] = record.Never
		for i, l := range slices.Backward(a.lines) {
			soonest[i] = min(soonest[i+1], l.event.before)
		}
		acknowledged[a] = soonest
	}
	for _, r := range j.Reads {
		a := b.accounts[r.Account]
		if r.Ledger != b.id || a == nil {
			continue
		}
		var seq uint64
		switch {
		case r.Snooping:
			j.broke(of(promise.Access), "a stranger's key read %s (%s)", j.name(r.Account), j.where(r.Call))
			continue
		case r.Lookup != nil:
			j.lookup(b, r)
			continue
		case r.Export != nil:
			continue // See exports.
		case r.Summary != nil:
			seq = r.Summary.Seq
		case len(r.Newest) > 0:
			seq = r.Newest[0].Seq
		}
		if j.tried(promise.FreshReads); !j.agrees(a, r, seq) {
			continue
		}
		if when := acknowledged[a][seq]; when < r.Start {
			j.wrong(r.Call, of(promise.FreshReads), "a read of %s ends at line %d, though a later line was acknowledged at %.3fs", j.name(r.Account), seq, when.Seconds())
			continue
		}
		if seq > 0 {
			a.lines[seq-1].event.shownBy(r.Call)
		}
		if int(seq) < len(a.lines) {
			next := a.lines[seq].event
			next.after = max(next.after, r.Start)
		}
	}
}

// agrees demands that a read showed a part of the final history.
func (j *judge) agrees(a *account, r *record.Read, seq uint64) bool {
	rolledBack := of(promise.Durable, promise.OneOrder, promise.History)
	if int(seq) > len(a.lines) {
		j.wrong(r.Call, rolledBack, "a read showed line %d of %s, whose history ends at %d", seq, j.name(r.Account), len(a.lines))
		return false
	}
	for i, got := range r.Newest {
		if i >= int(seq) || !sameLine(got, *a.lines[int(seq)-1-i].Line, j.mayRunOlder(r.Ledger, r.Start)) {
			j.wrong(r.Call, rolledBack, "a read of %s showed %+v, which is not at that place in its history", j.name(r.Account), got)
			return false
		}
	}
	if r.Summary == nil {
		return true
	}
	if want := a.balanceAt(int(seq)); r.Summary.Balance != want {
		j.wrong(r.Call, append(rolledBack, promise.Pending), "a read gave %s %d at line %d, where its history has %d", j.name(r.Account), r.Summary.Balance, seq, want)
		return false
	}
	j.pending(a, r)
	return true
}

// mayRunOlder reports whether a region that is being upgraded had yet to be activated.
func (j *judge) mayRunOlder(ledger record.LedgerID, at record.Time) bool {
	return slices.ContainsFunc(j.Faults, func(f *record.Fault) bool { return f.Ledger == ledger && f.What == record.Activation && at < f.Start })
}

// sameLine ignores the history's name, which a restart changes for old lines too.
// A node of an older release may leave out the whole of what the first line means.
func sameLine(a, b client.Line, mayBeOlder bool) bool {
	if mayBeOlder && a.Meaning == (client.Meaning{}) {
		a.Meaning = b.Meaning
	}
	if a.Export != nil && b.Export != nil && *a.Export == *b.Export {
		a.Export = b.Export
	}
	a.History = b.History
	return a == b
}

// pending holds a summary's exports to the history at the summary's own line.
func (j *judge) pending(a *account, r *record.Read) {
	listed := map[client.ExportID]charter.Amount{}
	var sum charter.Amount
	for _, export := range r.Summary.Pending {
		listed[export.ID] = export.Amount
		sum += export.Amount
	}
	whole := len(listed) == r.Summary.PendingCount
	sound := !whole || sum == r.Summary.PendingAmount
	made := map[client.ExportID]charter.Amount{}
	for _, l := range a.lines {
		past := l.Seq <= r.Summary.Seq
		switch {
		case l.Kind == client.KindExported && past:
			made[*l.Export] = -l.Amount
		case l.Kind == client.KindReturned && past:
			delete(made, *l.Export)
		case l.Kind == client.KindReturned && whole && made[*l.Export] != listed[*l.Export]:
			sound = false // It had left, and had yet to come back.
		}
	}
	for id, amount := range listed {
		sound = sound && made[id] == amount
	}
	if len(listed) > 0 {
		j.tried(promise.Pending)
	}
	if !sound {
		j.wrong(r.Call, of(promise.Pending), "at line %d, %s is shown with %d pending in %v", r.Summary.Seq, j.name(r.Account), r.Summary.PendingAmount, listed)
	}
}

// lookup holds the answer to "what became of this order?" to the order's own answers.
func (j *judge) lookup(b *books, r *record.Read) {
	j.tried(promise.FreshReads)
	for _, s := range j.byID[orderKey{r.Account, order.ID(r.Lookup.ID)}] {
		for _, a := range s.Attempts {
			switch {
			case a.Ledger != b.id || a.Receipt == nil:
			case r.Lookup.Receipt == nil && a.End < r.Start:
				j.wrong(r.Call, of(promise.FreshReads), "%s was not found, though it had a receipt at %.3fs", j.describe(s), a.End.Seconds())
				return
			case r.Lookup.Receipt != nil && !sameReceipt(a.Receipt, r.Lookup.Receipt):
				j.wrong(r.Call, of(promise.Once), "%s was told %+v, and looked up as %+v", j.describe(s), a.Receipt, r.Lookup.Receipt)
				return
			}
		}
	}
}

// oneOrder demands one sequence of all events that fits every account's history and every
// client's clock. It leaves each event with the narrowest times that follow from them.
func (j *judge) oneOrder(b *books) {
	waiting := map[*event]int{}
	followers := map[*event][]*event{}
	for _, a := range b.accounts {
		for i := 1; i < len(a.lines); i++ {
			if earlier, later := a.lines[i-1].event, a.lines[i].event; earlier != later {
				followers[earlier] = append(followers[earlier], later)
				waiting[later]++
			}
		}
	}
	sequence := slices.DeleteFunc(slices.Clone(b.events), func(e *event) bool { return waiting[e] > 0 })
	for i := 0; i < len(sequence); i++ {
		e := sequence[i]
		if j.tried(promise.OneOrder); e.after > e.before {
			l := e.lines[0]
			blamed := of(promise.OneOrder)
			if l.cause != nil && j.firstChance(b, l.cause) > e.before {
				blamed = of(promise.BusyDidNothing) // It was in the books before any attempt that admits to it.
			}
			j.wrong(e.seen, blamed, "line %d of %s had been seen by %.3fs, and other answers put it after %.3fs", l.Seq, j.name(l.account.Address), e.before.Seconds(), e.after.Seconds())
			e.after = e.before
		}
		for _, later := range followers[e] {
			later.after = max(later.after, e.after)
			if waiting[later]--; waiting[later] == 0 {
				sequence = append(sequence, later)
			}
		}
	}
	if len(sequence) < len(b.events) {
		j.broke(of(promise.OneOrder), "no one order of events fits all the histories of %s: %d of them wait on a circle", b.Name, len(b.events)-len(sequence))
	}
	for _, e := range slices.Backward(sequence) {
		for _, later := range followers[e] {
			e.before = min(e.before, later.before)
		}
	}
}

// feeds demands that each reader got the history from its first line, and to its last if it stayed.
func (j *judge) feeds(b *books) {
	for _, feed := range j.Feeds {
		a := b.accounts[feed.Account]
		if feed.Ledger != b.id || a == nil {
			continue
		}
		for i, got := range feed.Lines {
			if i >= len(a.lines) || !sameLine(got, *a.lines[i].Line, j.mayRunOlder(b.id, feed.Times[i])) {
				j.broke(of(promise.Feeds), "the feed of %s brought %+v as its line %d, at %.3fs", j.name(feed.Account), got, i+1, feed.Times[i].Seconds())
				break
			}
		}
		if feed.Drained && len(feed.Lines) < len(a.lines) {
			j.broke(of(promise.Feeds), "the feed of %s brought %d of %d lines", j.name(feed.Account), len(feed.Lines), len(a.lines))
		}
		if feed.Connections > 1 && len(feed.Lines) > 0 {
			j.tried(promise.Feeds)
		}
	}
}
