package check

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// checkDecision judges what a receipt shows by itself. Whether the balance on it
// was true is for checkReceipts, and a refused cancel is for checkCancel.
func (m *model) checkDecision(o *record.Order) {
	late := o.NotAfter != 0 && o.Time > o.NotAfter
	nobody := o.Kind == record.Pay && !o.Crosses() && m.account(o.Payee) == nil
	if o.NotAfter != 0 {
		m.count(Deadlines, 1)
	}
	if o.Answer == record.Applied {
		switch {
		case late:
			m.fail(Deadlines, "applied after %d: %v", o.NotAfter, o)
		case nobody:
			m.fail(P2, "paid to nobody: %v", o)
		case o.Balance < 0:
			m.fail(P7, "overdrawn: %v", o)
		}
		return
	}
	m.count(Refusals, 1)
	justified := map[record.Code]bool{
		record.InsufficientFunds: o.Kind == record.Pay && o.Balance < o.Amount,
		record.UnknownPayee:      nobody,
		record.Expired:           late || o.EraEnded && m.clockError(o.Payer.Region, o.Done) > 0,
		record.AlreadySettled:    o.Kind == record.Cancel,
	}
	if !justified[o.Code] {
		m.fail(Refusals, "nothing justifies %v", o)
	}
}

// checkReceipts demands that each receipt, above all a refusal for want of
// funds, names a balance that the account held while the order was in the
// ledger's hands. Where only one line fits, it is as good as a read of that line.
func (m *model) checkReceipts(a *account, h *history) (sights []sight) {
	for _, decision := range a.decisions {
		o := decision.order
		call, broken := record.Call{Sent: decision.sent, Done: decision.done, Via: o.Via}, P5
		if o.Code == record.InsufficientFunds {
			m.count(P7, 1)
			broken = Refusals
		}
		if o.Withheld {
			if o.Code == record.InsufficientFunds && m.leastBalance(a, h, call) >= o.Amount {
				m.fail(Refusals, "%v, but the balance covered it all the while", o)
			}
			continue
		}
		if !h.whole {
			least, most := m.balanceBounds(a, h, call)
			if o.Kind == record.Pay && o.Answer == record.Applied {
				most -= o.Amount // It has surely seen its own debit.
			}
			if o.Balance < least || o.Balance > most {
				m.fail(broken, "%v, but the balance lay in [%d, %d]", o, least, most)
			}
			continue
		}
		if o.Kind == record.Pay && o.Answer == record.Applied {
			continue // Its own line has been held to the receipt.
		}
		var fitting []uint64
		for seq, last := m.possibleLines(h, call); seq <= last; seq++ {
			if h.entries[seq].balance == o.Balance {
				fitting = append(fitting, seq)
			}
		}
		switch len(fitting) {
		case 0:
			m.fail(broken, "%v, but the balance was never that meanwhile", o)
			m.suspectDisk(a.address, call)
		case 1:
			sights = append(sights, sight{Call: call, least: fitting[0], most: fitting[0], balance: &o.Balance, what: o})
		}
	}
	return sights
}

// leastBalance returns the least that an account can have held during a call.
func (m *model) leastBalance(a *account, h *history, call record.Call) charter.Amount {
	if !h.whole {
		least, _ := m.balanceBounds(a, h, call)
		return least
	}
	least := charter.MaxAmount
	first, last := m.possibleLines(h, call)
	for seq := max(first, a.opening.Lines); seq <= last; seq++ {
		least = min(least, h.entries[seq].balance)
	}
	return least
}

// checkKnocks demands that accounts were shown to their owners and nobody else.
func (m *model) checkKnocks() {
	m.count(Access, len(m.Knocks))
	for _, knock := range m.Knocks {
		if knock.Served && !knock.Owner {
			m.fail(Access, "a stranger read %v %v", knock.Account, knock.Call)
		} else if knock.Owner && !knock.Served {
			m.fail(Refusals, "the owner of %v was refused a read %v", knock.Account, knock.Call)
			m.suspectDisk(knock.Account, knock.Call)
		}
	}
}
