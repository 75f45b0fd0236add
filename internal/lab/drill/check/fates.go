package check

import "kestrelsound.coop/islandline/internal/lab/drill/record"

// checkFates demands one end for each member's export, once the histories have
// had their say.
func (m *model) checkFates() {
	m.counts.Exports = int64(len(m.exports))
	m.count(P3, len(m.exports))
	m.count(P4, len(m.exports))
	for _, e := range m.exports {
		m.checkFate(e)
	}
	m.count(Cancels, len(m.Expectations))
	for _, expected := range m.Expectations {
		if e := m.exports[expected.Export]; e == nil {
			m.fail(Evidence, "export %v has a fate, but no receipt names it", expected.Export)
		} else if !allows(expected.Fate, e.state == record.Imported) {
			m.fail(Cancels, "the order of delivery forbade it, but it is %v: %v", e.state, e.debit.order)
		}
	}
}

func (m *model) checkFate(e *export) {
	o := e.debit.order
	imported := e.state == record.Imported && m.borneOut(o.Payee, e.credits.Load()) || e.credits.Load() > 0
	refunded := e.state == record.Refunded && m.borneOut(o.Payer, e.refunds.Load()) || e.refunds.Load() > 0
	cancelled := int64(0)
	if e.cancelled != never {
		cancelled = 1
	}
	switch {
	case imported && refunded:
		m.counts.Both++
		m.fail(P4, "both imported and refunded: %v", o)
	case imported:
		m.counts.Imported++
		m.counts.CancelledImported += cancelled
	case refunded:
		m.counts.Refunded++
		m.counts.CancelledRefunded += cancelled
	default:
		m.counts.Neither++
		m.fail(P4, "neither imported nor refunded, and its source shows it %v: %v", e.state, o)
	}
}

// borneOut reports whether an account shows a settlement: by a line, or where its
// history was not read, by ending exactly as the model says.
func (m *model) borneOut(address record.Account, lines int32) bool {
	a := m.account(address)
	return lines > 0 || a != nil && !a.readWhole && !a.endsWrongly
}

func allows(fate record.Fate, imported bool) bool {
	return fate == record.Either || imported == (fate == record.MustImport)
}

// checkSupply sums what the regions themselves show, apart from the model. The
// drill's own regions issued their backlogs, and keep what was refused.
func (m *model) checkSupply() {
	var difference int64
	for _, issue := range m.Issues {
		difference -= int64(issue.Amount)
	}
	for _, accounts := range m.regions {
		m.count(P8, len(accounts))
		m.count(Evidence, len(accounts))
		for i := range accounts {
			a := &accounts[i]
			if a.final == nil {
				m.fail(Evidence, "%v was not read after settling", a.address)
				continue
			}
			if a.final.PendingCount != 0 {
				m.fail(Pending, "after settling came the %v", a.final)
			}
			difference += int64(a.final.Balance + a.final.PendingAmount - a.backlogSum)
		}
	}
	m.counts.SupplyDifference = difference
	if difference != 0 {
		m.fail(P8, "balances and pending exports differ from the supply by %+d", difference)
	}
}
