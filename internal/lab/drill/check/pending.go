package check

import "kestrelsound.coop/islandline/internal/lab/drill/record"

// checkPending holds the pending exports of each read to that read's own line.
func (m *model) checkPending(a *account, h *history) {
	lines := map[*step]uint64{}
	if len(a.exports) > 0 {
		m.count(Pending, len(a.reads))
		for _, e := range h.entries {
			if e.kind == record.ExportLine || e.kind == record.RefundLine {
				lines[e.step] = e.seq
			}
		}
	}
	for _, read := range a.reads {
		var least, most total
		for _, e := range a.exports {
			surelyMade, perhapsMade := m.sees(read, e.debit, lines[e.debit])
			surelySettled, perhapsSettled := m.sees(read, e.settlement, lines[e.settlement])
			least.addIf(surelyMade && !perhapsSettled, e.debit.order.Amount)
			most.addIf(perhapsMade && !surelySettled, e.debit.order.Amount)
		}
		count, sum := uint64(read.PendingCount), read.PendingAmount
		if count < least.count || count > most.count || sum < least.sum || sum > most.sum {
			m.fail(Pending, "%v, where from %d in %d to %d in %d could be", read, least.sum, least.count, most.sum, most.count)
		}
	}
}

// sees says whether a read must, and whether it may, come after a step: exactly
// if the step has a known line in the same history, and otherwise by the clock.
func (m *model) sees(read *record.AccountRead, s *step, line uint64) (surely, perhaps bool) {
	switch {
	case s == nil:
		return false, false
	case line != 0:
		return line <= read.Seq, line <= read.Seq
	}
	return read.Final || m.after(read.Sent, s.done), !m.after(s.sent, read.Done)
}
