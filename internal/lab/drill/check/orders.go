package check

import (
	"bytes"
	"slices"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// decideOrders finds the one decision behind each of an account's ids.
func (m *model) decideOrders(a *account) {
	slices.SortFunc(a.calls, func(x, y *record.Order) int { return bytes.Compare(x.ID[:], y.ID[:]) })
	for calls := a.calls; len(calls) > 0; {
		n := 1
		for n < len(calls) && calls[n].ID == calls[0].ID {
			n++
		}
		if decision := m.decide(calls[:n]); decision != nil {
			m.checkDecision(decision.order)
			m.checkDate(a.address.Region, decision.order.Time, decision.sent, decision.done, decision.order)
			a.decisions = append(a.decisions, decision)
		}
		calls = calls[n:]
	}
	m.count(P2, len(a.calls))
}

// decide returns the step in which the ledger decided an id, if it did, and
// holds every call under that id to the decision.
func (m *model) decide(calls []*record.Order) *step {
	var first *record.Order
	for _, call := range calls {
		if sound(call) && call.Answer.Decided() && (first == nil || call.Done < first.Done) {
			first = call
		}
	}
	var decision *step
	if first != nil {
		decision = newStep(withBalance(first, calls), earliestSending(calls, first), first.Done)
	}
	for _, call := range calls {
		m.checkForm(call)
		m.checkWithholding(call)
		switch {
		case call.Flaw != record.Sound:
			m.checkFlawed(call)
		case call.Answer == record.Busy:
			m.count(Busy, 1)
		case call.Kind == record.Lookup:
			m.checkLookup(call, decision, calls)
		case decision == nil:
			m.checkUndecided(call)
		case call.Content != first.Content:
			m.checkConflict(call, decision)
		case call != first:
			m.checkRetry(call, decision.order)
		}
	}
	return decision
}

// withBalance returns the first answer to an order. If that had no balance, it is given the one that
// a later answer had, which is then held to the history and to all the other answers.
func withBalance(first *record.Order, calls []*record.Order) *record.Order {
	if !first.Withheld {
		return first
	}
	for _, call := range calls {
		if !call.Withheld && sameReceipt(call.Reply, first.Reply) {
			whole := *first
			whole.Balance = call.Balance
			whole.Withheld = false
			return &whole
		}
	}
	return first
}

// checkWithholding demands that a receipt gives the balance to the payer's pass and to nobody
// else. A jump of the clocks can put a pass out of date, which stops a read but not an order.
func (m *model) checkWithholding(call *record.Order) {
	if !call.Answer.Decided() || call.Withheld == call.Passless {
		return
	}
	jumped := func(fault record.Fault) bool { return fault.ClockError != 0 }
	switch {
	case call.Passless:
		m.fail(Access, "a sender with no pass was told the balance: %v", call)
	case call.Kind == record.Lookup || !slices.ContainsFunc(m.Faults, jumped):
		m.fail(Access, "the payer was not told the balance: %v", call)
	}
}

// checkForm demands that a reply holds nothing that its kind of answer cannot have.
func (m *model) checkForm(call *record.Order) {
	want := call.Reply
	switch call.Answer {
	case record.Unknown, record.Busy:
		want = record.Reply{Answer: call.Answer}
	case record.Rejected, record.NotNow:
		want = record.Reply{Answer: call.Answer, Code: call.Code}
	case record.Refused:
		want.Export = record.ExportID{}
	case record.Applied:
		want.Code = record.NoCode
		if call.Kind != record.Lookup && !call.Crosses() {
			want.Export = record.ExportID{}
		}
	}
	if want.Withheld {
		want.Balance = 0
	}
	if call.Reply != want {
		m.fail(History, "%v has fields that mean nothing: %#v", call, call.Reply)
	}
}

func sound(call *record.Order) bool { return call.Kind != record.Lookup && call.Flaw == record.Sound }

// earliestSending passes over calls that were told "busy": they did nothing.
func earliestSending(calls []*record.Order, decided *record.Order) record.Time {
	sent := decided.Sent
	for _, call := range calls {
		if call.Content == decided.Content && call.Answer != record.Busy {
			sent = min(sent, call.Sent)
		}
	}
	return sent
}

func sameReceipt(a, b record.Reply) bool {
	a.Replayed, b.Replayed = false, false
	if a.Withheld || b.Withheld {
		a.Balance, b.Balance = 0, 0
		a.Withheld, b.Withheld = true, true
	}
	return a == b
}

func (m *model) checkRetry(retry, first *record.Order) {
	m.count(P1, 1)
	if retry.Answer != record.Unknown && !sameReceipt(retry.Reply, first.Reply) {
		m.fail(P2, "one order got two answers: %v; then %v", first, retry)
		m.suspectDisk(retry.Payer, retry.Call)
	}
	if retry.Answer.Decided() && !retry.Replayed && m.after(retry.Sent, first.Done) {
		m.fail(P2, "a retry was not marked as replayed: %v; then %v", first, retry)
	}
}

func (m *model) checkConflict(call *record.Order, decision *step) {
	m.count(IDs, 1)
	switch {
	case call.Answer == record.Unknown:
	case call.Answer != record.Rejected || call.Code != record.IDConflict:
		m.fail(IDs, "%v, though the id belongs to %v", call, decision.order)
	default:
		decision.seenBy(call.Done)
	}
}

func (m *model) checkUndecided(call *record.Order) {
	if call.Answer == record.Unknown {
		m.fail(P9, "no answer ever came, even after the network was healed: %v", call)
	} else {
		m.fail(Refusals, "a sound order was turned away: %v", call)
	}
}

// Only a forgery can be refused for good. A stranger's key may yet be added to the
// account, and a foreign order may yet reach its own network.
var repliesToFlaws = map[record.Flaw]record.Reply{
	record.Forged:   {Answer: record.Rejected, Code: record.BadSignature},
	record.Stranger: {Answer: record.NotNow, Code: record.NotEntitled},
	record.Foreign:  {Answer: record.NotNow, Code: record.WrongNetwork},
}

func (m *model) checkFlawed(call *record.Order) {
	m.count(Access, 1)
	switch {
	case call.Answer.Decided():
		m.fail(Access, "the ledger gave a receipt for a %v", call)
	case call.Answer == record.Unknown || call.Answer == record.Busy:
	case call.Reply != repliesToFlaws[call.Flaw]:
		m.fail(Refusals, "the wrong answer or reason was given for a %v", call)
	}
}

func (m *model) checkLookup(lookup *record.Order, decision *step, calls []*record.Order) {
	m.count(P5, 1)
	switch {
	case lookup.Answer == record.Unknown:
	case lookup.Answer == record.Rejected || lookup.Answer == record.NotNow && lookup.Code != record.NotFound:
		m.fail(Refusals, "an owner's read was turned away: %v", lookup)
	case lookup.Answer == record.NotNow && decision != nil:
		if m.after(lookup.Sent, decision.done) {
			m.fail(P1, "%v, after %v", lookup, decision.order)
			m.suspectDisk(lookup.Payer, lookup.Call)
		}
		decision.unseenAt(lookup.Sent)
	case lookup.Answer == record.NotNow:
	case decision == nil && slices.ContainsFunc(calls, toldBusy):
		m.fail(Busy, "%v, though its sender was told busy", lookup)
	case decision == nil:
		m.fail(P2, "%v, which no sender was told", lookup)
	case !sameReceipt(lookup.Reply, decision.order.Reply):
		m.fail(P2, "%v, against %v", lookup, decision.order)
	default:
		decision.seenBy(lookup.Done)
	}
}

func toldBusy(call *record.Order) bool { return sound(call) && call.Answer == record.Busy }

// postOrders turns each applied payment into the lines that it must have left.
func (m *model) postOrders() {
	for _, payer := range m.accounts {
		for _, decision := range payer.decisions {
			o := decision.order
			if o.Kind != record.Pay || o.Answer != record.Applied {
				continue
			}
			if o.Crosses() {
				payer.post(decision, record.ExportLine, -o.Amount)
				m.addExport(payer, decision)
				continue
			}
			payer.post(decision, record.PaymentLine, -o.Amount)
			if payee := m.account(o.Payee); payee != nil {
				payee.post(decision, record.PaymentLine, o.Amount)
			}
		}
	}
}
