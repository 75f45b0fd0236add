package check

import (
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

type stream struct{ source, destination charter.RegionID }

// A backlog is a stream that the drill made, and what became of each index.
type backlog struct {
	*record.Backlog
	states []record.State
	// credited has a bit for each index that some history shows.
	credited []atomic.Uint32
}

// postBacklogs takes the destination's certified outcomes as its word on each
// index. Its balances and histories must then bear them out.
func (m *model) postBacklogs() {
	for i := range m.Backlogs {
		b := &m.Backlogs[i]
		if len(b.Payers) != len(b.Payees) || len(b.Amounts) != len(b.Payees) || len(b.Fates) != len(b.Payees) ||
			len(b.Memos) > 0 && len(b.Memos) != len(b.Payees) {
			m.fail(Evidence, "the backlog from region %d has columns of unequal length", b.Source)
			continue
		}
		m.backlogs[stream{b.Source, b.Destination}] = &backlog{
			Backlog:  b,
			states:   make([]record.State, len(b.Payees)),
			credited: make([]atomic.Uint32, len(b.Payees)/32+1),
		}
	}
	for _, outcome := range m.Outcomes {
		m.applyOutcome(outcome)
	}
	for _, b := range m.backlogs {
		m.postBacklog(b)
	}
	m.count(Refusals, int(m.counts.Refused))
}

func (m *model) applyOutcome(outcome record.Outcome) {
	b := m.backlogs[stream{outcome.Source, outcome.Destination}]
	if b == nil || outcome.First+outcome.Count > uint64(len(b.states)) {
		m.fail(P3, "an outcome judges exports that were never made: %+v", outcome)
		return
	}
	state := record.Refunded
	if outcome.Imported {
		state = record.Imported
	}
	for i := outcome.First; i < outcome.First+outcome.Count; i++ {
		if b.states[i] != record.Missing {
			m.fail(P4, "export %v is in two outcome records, %v and then %v", b.id(i), b.states[i], state)
		}
		b.states[i] = state
	}
}

func (m *model) postBacklog(b *backlog) {
	m.count(P3, len(b.states))
	m.count(P4, len(b.states))
	accounts, roll := m.regions[b.Destination], m.rolls[b.Destination]
	for i, state := range b.states {
		id, imported := b.id(uint64(i)), state == record.Imported
		switch {
		case state == record.Missing:
			m.fail(P4, "export %v has no certified outcome", id)
			continue
		case imported && b.Fates[i] == record.MustRefuse:
			m.fail(Cancels, "export %v was imported, and had to be refused", id)
		case !imported && b.Fates[i] == record.MustImport:
			m.fail(Refusals, "export %v was refused without cause", id)
		}
		if !imported {
			m.counts.Refused++
		} else if place := roll.Place(b.Payees[i]); place >= len(accounts) {
			m.fail(P3, "export %v was imported for nobody", id)
		} else {
			m.counts.Credited++
			accounts[place].postBacklog(b.Offered, b.Amounts[i])
		}
	}
}

func (a *account) postBacklog(offered record.Time, amount charter.Amount) {
	if a.backlogCount == 0 || offered < a.backlogOffered {
		a.backlogOffered = offered
	}
	a.backlogCount++
	a.backlogSum += amount
}

func (b *backlog) id(index uint64) record.ExportID {
	return record.ExportID{Source: b.Source, Destination: b.Destination, Index: index}
}

func (b *backlog) memo(index uint64) record.Memo {
	if len(b.Memos) == 0 {
		return 0
	}
	return b.Memos[index]
}

// matchBacklog returns the step behind an import line, if the line is true.
func (m *model) matchBacklog(a *account, b *backlog, line *record.Line) *step {
	i := line.Export.Index
	bit := uint32(1) << (i % 32)
	switch {
	case i >= uint64(len(b.states)):
		m.fail(P3, "%v shows %v, an export that was never made", a.address, line)
	case b.Destination != a.address.Region || b.Payees[i] != a.address.Account || b.Amounts[i] != line.Amount:
		m.fail(P3, "%v shows %v, which was %d for account %d", a.address, line, b.Amounts[i], b.Payees[i])
	case b.states[i] == record.Refunded:
		m.fail(P4, "%v shows %v, whose refusal was certified", a.address, line)
	case b.credited[i/32].Or(bit)&bit != 0:
		m.fail(P3, "%v shows %v, which it was credited before", a.address, line)
	default:
		m.checkLine(a, line, record.Line{
			Kind: record.ImportLine, Amount: b.Amounts[i], Export: b.id(i), Memo: b.memo(i),
			Counterparty: record.Account{Region: b.Source, Account: b.Payers[i]},
			Seq:          line.Seq, Balance: line.Balance, Time: line.Time,
		})
		s := newStep(nil, b.Offered, never)
		a.backlogSteps = append(a.backlogSteps, s)
		return s
	}
	return nil
}
