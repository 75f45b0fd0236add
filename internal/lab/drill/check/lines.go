package check

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// A cause tells one posting of an account from every other.
type cause struct {
	kind   record.LineKind
	payer  record.Account
	id     order.ID
	export record.ExportID
}

func (p posting) cause() cause {
	if p.kind == record.PaymentLine {
		return cause{kind: p.kind, payer: p.step.order.Payer, id: p.step.order.ID}
	}
	return cause{kind: p.kind, export: p.step.order.Export}
}

func causeOf(a *account, line *record.Line) cause {
	switch {
	case line.Kind != record.PaymentLine:
		return cause{kind: line.Kind, export: line.Export}
	case line.Amount < 0:
		return cause{kind: line.Kind, payer: a.address, id: line.Order}
	}
	return cause{kind: line.Kind, payer: line.Counterparty, id: line.Order}
}

// checkLines pairs the lines that were seen with the postings, one to one.
func (m *model) checkLines(a *account, h *history) {
	if len(h.entries) == 1 && !h.whole {
		h.link()
		return
	}
	unseen := make(map[cause]posting, len(a.postings))
	for _, p := range a.postings {
		unseen[p.cause()] = p
	}
	for i := 1; i < len(h.entries); i++ {
		m.checkRunningBalance(a, h.entries[i-1], h.entries[i])
		if h.entries[i].seq > a.opening.Lines {
			m.match(a, &h.entries[i], unseen)
			m.checkLineDate(a, h.entries[i])
		} else if h.entries[i].seq <= a.funded {
			m.checkOpeningLine(a, h.entries[i].line)
		}
	}
	m.count(History, len(h.entries)-1)
	if h.whole {
		for _, p := range unseen {
			m.fail(lossOf(p.kind), "the history of %v lacks the %v line of %v", a.address, p.kind, p.step.order)
		}
	}
	h.link()
}

func lossOf(kind record.LineKind) Promise {
	if kind == record.ImportLine || kind == record.RefundLine {
		return P4
	}
	return P1
}

func (m *model) checkRunningBalance(a *account, previous, e entry) {
	if e.balance < 0 {
		m.fail(P7, "%v is overdrawn by %v", a.address, e.line)
	}
	if e.seq == previous.seq+1 && e.balance != previous.balance+e.line.Amount {
		m.fail(History, "in %v, %v does not follow from %v", a.address, e.line, previous.line)
	}
	if e.seq == a.opening.Lines && e.balance != a.opening.Balance {
		m.fail(History, "%v opened with %d, but shows %v", a.address, a.opening.Balance, e.line)
	}
}

// match finds the posting behind a line, and takes it from the unseen.
func (m *model) match(a *account, e *entry, unseen map[cause]posting) {
	line := e.line
	if b := m.backlogs[stream{line.Export.Source, line.Export.Destination}]; b != nil && line.Kind == record.ImportLine {
		e.posting = posting{m.matchBacklog(a, b, line), line.Kind, line.Amount}
		return
	}
	if export := m.exports[line.Export]; export != nil && line.Kind == record.ImportLine {
		export.credits.Add(1)
	} else if export != nil && line.Kind == record.RefundLine {
		export.refunds.Add(1)
	}
	p, found := unseen[causeOf(a, line)]
	if !found {
		m.fail(m.excessOf(a, line), "%v shows %v, which is a repeat or has no cause", a.address, line)
		return
	}
	delete(unseen, causeOf(a, line))
	e.posting = p
	m.checkLine(a, line, p.line(line))
	if deliverBy := p.step.order.DeliverBy; p.kind == record.ImportLine && deliverBy != 0 {
		m.count(Deadlines, 1)
		if line.Time > deliverBy {
			m.fail(Deadlines, "%v shows %v, which was to be delivered by %d", a.address, line, deliverBy)
		}
	}
}

func (m *model) checkLine(a *account, line *record.Line, want record.Line) {
	if *line != want {
		m.fail(History, "%v shows %v, and should show %v", a.address, line, want)
	}
}

// checkOpeningLine is for the treasury's payment that opened an account, whose id and
// date the record does not have.
func (m *model) checkOpeningLine(a *account, line *record.Line) {
	m.checkLine(a, line, record.Line{
		Kind: record.PaymentLine, Counterparty: record.Account{Region: a.address.Region, Account: charter.Treasury},
		Seq: line.Seq, Amount: line.Amount, Balance: line.Balance, Time: line.Time, Order: line.Order,
	})
}

// checkLineDate is for imports and refunds. Other lines bear their receipt's date.
func (m *model) checkLineDate(a *account, e entry) {
	if e.step != nil && a.final != nil && (e.kind == record.ImportLine || e.kind == record.RefundLine) {
		m.checkDate(a.address.Region, e.line.Time, e.step.sent, min(e.step.done, a.final.Done), e.line)
	}
}

// excessOf names the promise that a line without a posting breaks.
func (m *model) excessOf(a *account, line *record.Line) Promise {
	switch {
	case line.Kind == record.ImportLine:
		return P3
	case line.Kind == record.RefundLine:
		return P4
	case line.Amount < 0 && a.wasOnlyToldBusy(line.Order):
		return Busy
	}
	return P2
}

func (a *account) wasOnlyToldBusy(id order.ID) bool {
	first, _ := slices.BinarySearchFunc(a.calls, id, func(call *record.Order, id order.ID) int { return slices.Compare(call.ID[:], id[:]) })
	busy := false
	for _, call := range a.calls[first:] {
		if call.ID != id {
			break
		}
		if sound(call) && !toldBusy(call) {
			return false
		}
		busy = busy || toldBusy(call)
	}
	return busy
}

// line returns the line that a posting must have left. It takes from the one that was
// seen only what no order determines, and each of those fields has a check of its own.
func (p posting) line(seen *record.Line) record.Line {
	o := p.step.order
	want := record.Line{
		Kind: p.kind, Amount: p.amount, Counterparty: o.Payee, Order: o.ID, Export: o.Export, Memo: o.Memo,
		Seq: seen.Seq, Balance: seen.Balance, Time: seen.Time,
	}
	switch {
	case p.amount < 0:
		if !o.Withheld {
			want.Balance = o.Balance
		}
		want.Time = o.Time
	case p.kind == record.PaymentLine:
		want.Counterparty = o.Payer
		want.Time = o.Time
	case p.kind == record.ImportLine:
		want.Counterparty = o.Payer
		want.Order = order.ID{} // A certificate does not carry it.
	}
	return want
}
