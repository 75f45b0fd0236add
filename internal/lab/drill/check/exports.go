package check

import (
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// An export is a member's payment to another region, from debit to settlement.
type export struct {
	debit *step
	// cancelled is when the first cancel that was applied had been sent.
	cancelled record.Time
	reads     []*record.ExportRead
	// state is the source's last word. settlement is the import or the refund.
	state      record.State
	settlement *step
	// credits and refunds count its lines in every history that was read.
	credits, refunds atomic.Int32
}

func (m *model) addExport(payer *account, debit *step) {
	o := debit.order
	if o.Export.Source != o.Payer.Region || o.Export.Destination != o.Payee.Region {
		m.fail(P3, "an export is in the wrong stream: %v", o)
	}
	if twin := m.exports[o.Export]; twin != nil {
		m.fail(P3, "two exports share an index: %v and %v", twin.debit.order, o)
		return
	}
	e := &export{debit: debit, cancelled: never}
	m.exports[o.Export] = e
	payer.exports = append(payer.exports, e)
}

// postExports posts the import or refund that the source reports for each
// export. The histories at both ends must then bear the source out.
func (m *model) postExports() {
	for i := range m.Exports {
		if e := m.exports[m.Exports[i].ID]; e != nil {
			e.reads = append(e.reads, &m.Exports[i])
		} else {
			m.fail(Evidence, "export %v was read, but no receipt names it", m.Exports[i].ID)
		}
	}
	for _, payer := range m.accounts {
		for _, decision := range payer.decisions {
			if decision.order.Kind == record.Cancel {
				m.checkCancel(decision)
			}
		}
		for _, e := range payer.exports {
			m.settle(payer, e)
		}
	}
}

// checkCancel lets a cancel be refused only if its export may have been settled.
func (m *model) checkCancel(cancel *step) {
	o := cancel.order
	e := m.exports[o.Cancels]
	m.count(Cancels, 1)
	if e == nil || e.debit.order.Payer != o.Payer {
		if o.Answer == record.Applied {
			m.fail(Access, "%v, which is not that member's export", o)
		}
		return
	}
	if o.Answer == record.Applied {
		e.cancelled = min(e.cancelled, cancel.sent)
		return
	}
	stillPending := m.arrival(o.Cancels, e.debit.sent)
	for _, read := range e.reads {
		if read.State == record.Pending {
			stillPending = max(stillPending, read.Sent)
		}
	}
	if o.Code == record.AlreadySettled && m.after(stillPending, cancel.done) {
		m.fail(Refusals, "%v, though the export was pending until %v", o, stillPending)
	}
}

func (m *model) settle(payer *account, e *export) {
	o := e.debit.order
	settledBy := m.checkExportReads(e)
	payee := m.account(o.Payee)
	cause := e.debit.sent
	if e.state == record.Refunded && payee != nil && o.DeliverBy == 0 {
		if e.cancelled == never {
			m.fail(P4, "refunded, though nobody cancelled it and the destination had no cause to refuse: %v", o)
		} else {
			cause = max(cause, e.cancelled)
		}
	}
	if e.state != record.Imported && e.state != record.Refunded {
		return
	}
	e.settlement = newStep(o, m.arrival(o.Export, cause), settledBy)
	e.debit.precede(creditSide, e.settlement)
	if m.after(e.settlement.sent, settledBy) {
		m.fail(P4, "%v by %v, before the destination could have heard at %v: %v", e.state, settledBy, e.settlement.sent, o)
	}
	switch {
	case e.state == record.Refunded:
		payer.post(e.settlement, record.RefundLine, o.Amount)
	case payee != nil:
		payee.post(e.settlement, record.ImportLine, o.Amount)
	default:
		m.fail(P3, "imported for nobody: %v", o)
	}
}

// checkExportReads finds the export's state, and by when it had reached it.
func (m *model) checkExportReads(e *export) (settledBy record.Time) {
	o, final := e.debit.order, false
	e.state, settledBy = record.Pending, never
	for _, read := range e.reads {
		final = final || read.Final
		switch {
		case read.State == record.Missing:
			m.fail(P1, "the source forgot %v %v", o, read.Call)
		case read.Amount != o.Amount || read.Payee != o.Payee:
			m.fail(P3, "%v is shown as %d to %v", o, read.Amount, read.Payee)
		case read.State == record.Pending:
		case e.state != record.Pending && e.state != read.State:
			m.fail(P4, "shown as both imported and refunded: %v", o)
		default:
			e.state, settledBy = read.State, min(settledBy, read.Done)
		}
	}
	for _, read := range e.reads {
		if read.State == record.Pending && m.after(read.Sent, settledBy) {
			m.fail(P5, "export %v was %v by %v, and pending again %v", o.Export, e.state, settledBy, read.Call)
		}
	}
	if !final {
		m.fail(Evidence, "export %v was not read after settling", o.Export)
	}
	return settledBy
}

// arrival returns the first time at which the destination could hear of
// something that the source did at t.
func (m *model) arrival(id record.ExportID, t record.Time) record.Time {
	for _, split := range m.Splits {
		between := split.Region == id.Source || split.Region == id.Destination
		if between && m.after(t, split.From) && t < split.Until {
			return m.arrival(id, split.Until)
		}
	}
	return t
}
