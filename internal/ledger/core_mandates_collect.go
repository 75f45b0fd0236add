package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// collect returns how many rows it took.
func (l *Ledger) collect(o *order.Order, body order.Collect) (taken uint64, refusal Refusal) {
	switch payee := l.accounts.get(o.Account); {
	case payee.Visitor():
		return 0, NotForVisitors
	case payee.Frozen:
		return 0, AccountFrozen // A thief may hold its keys.
	case payee.Closed:
		return 0, PayeeClosed
	case body.Period != body.Period.Every.At(l.now):
		return 0, WrongPeriod
	}
	memo := body.Memo()
	for _, row := range body.Rows {
		why := l.collectRow(o, body, row, memo)
		if why == Accepted {
			taken++
		}
		refusal = cmp.Or(refusal, why)
	}
	if taken > 0 {
		return taken, Accepted
	}
	return 0, refusal
}

func (l *Ledger) collectRow(o *order.Order, body order.Collect, row order.Charge, memo string) Refusal {
	m, found := l.view.Mandate(row.From, o.Account, body.Name)
	if !found {
		return NoMandate
	}
	if refusal := m.Allows(body.Period, row.Amount); refusal != Accepted {
		return refusal
	}
	asked := Collection{Period: body.Period, Amount: row.Amount, Time: l.now, Order: o.ID}
	if m.Why = l.mayBeCharged(row); m.Why != Accepted {
		m.Missed = asked
		l.putMandate(&m)
		return m.Why
	}
	m.remember(asked)
	l.putMandate(&m)
	l.postExplained(Posting{Account: row.From, Kind: Collected, Amount: -row.Amount, Counterparty: l.address(o.Account), Order: o.ID, Memo: memo}, Meaning{})
	l.postExplained(Posting{Account: o.Account, Kind: Received, Amount: row.Amount, Counterparty: l.address(row.From), Order: o.ID, Memo: memo}, Meaning{})
	l.spend(row.From, row.Amount)
	return Accepted
}

func (l *Ledger) mayBeCharged(row order.Charge) Refusal {
	if l.closed.Has(l.Slot(row.From)) {
		return AccountClosed
	}
	return l.maySpend(row.From, row.Amount)
}

// Allows says whether the mandate's own terms let an amount be collected for a period.
func (m *Mandate) Allows(period order.Period, amount charter.Amount) Refusal {
	switch {
	case period.End() <= m.forgotten || slices.ContainsFunc(m.Taken, func(taken Collection) bool { return taken.Period == period }):
		return AlreadyCollected
	case m.Ended:
		return NoMandate
	case period.Every != m.Every:
		return WrongPeriod
	case amount > m.Cap:
		return OverMandate
	}
	return Accepted
}

// remember forgets the period that ends first, and not the one that was taken first. That may be
// years ahead, by a clock that has since been put back, and would shut out every period until then.
func (m *Mandate) remember(taken Collection) {
	m.Total = addUpToMax(m.Total, taken.Amount)
	if len(m.Taken) == KeptCollections {
		earliest := slices.MinFunc(m.Taken, byEnd)
		m.forgotten = max(m.forgotten, earliest.Period.End())
		m.Taken = slices.DeleteFunc(m.Taken, func(kept Collection) bool { return kept == earliest })
	}
	m.Taken = append(m.Taken, taken)
}

// Forgotten returns the end of the latest period that has left Taken. No earlier one is known to be uncollected.
func (m *Mandate) Forgotten() charter.Time { return m.forgotten }

func byEnd(a, b Collection) int { return cmp.Compare(a.Period.End(), b.Period.End()) }

// collectedUntil returns the end of the latest period that the mandate has collected, or may have.
func (m *Mandate) collectedUntil() charter.Time {
	if len(m.Taken) == 0 {
		return m.forgotten
	}
	return max(m.forgotten, slices.MaxFunc(m.Taken, byEnd).Period.End())
}
