package check

import (
	"slices"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// checkConfinements demands silence from nodes that could not know the truth. A
// replayed receipt is allowed: it was true, and stays so.
func (m *model) checkConfinements() {
	for _, fault := range m.Faults {
		m.count(P10, len(fault.Amnesic))
		if len(fault.Confined) == 0 {
			continue
		}
		within := func(account record.Account, call record.Call) bool {
			return account.Region == fault.Region && slices.Contains(fault.Confined, call.Via) &&
				m.after(call.Sent, fault.From) && m.after(fault.Until, call.Done)
		}
		for i := range m.Orders {
			if o := &m.Orders[i]; within(o.Payer, o.Call) {
				m.count(P10, 1)
				if sound(o) && o.Answer.Decided() && !o.Replayed {
					m.fail(P10, "confined nodes decided %v", o)
				}
			}
		}
		for i := range m.Accounts {
			if read := &m.Accounts[i]; within(read.Account, read.Call) {
				m.fail(P10, "confined nodes answered a %v", read)
			}
		}
	}
}

// suspectDisk adds to a wrong answer, if its node had lost part of its disk.
func (m *model) suspectDisk(account record.Account, call record.Call) {
	for _, fault := range m.Faults {
		if fault.Region == account.Region && slices.Contains(fault.Amnesic, call.Via) && fault.From < call.Done {
			m.fail(P10, "a wrong answer about %v came %v, after the fault %q at %v", account, call, fault.Kind, fault.From)
			return
		}
	}
}

// checkAnswersUnderFaults comes last: with faults about, any breach breaks P9.
func (m *model) checkAnswersUnderFaults() {
	for _, incident := range m.Incidents {
		m.fail(P9, "%s", incident)
	}
	if len(m.Faults) == 0 {
		return
	}
	m.count(P9, len(m.Orders)+len(m.Accounts)+len(m.Pages))
	for promise := range Evidence {
		if promise != P9 && m.verdicts[promise].Broken > 0 {
			m.fail(P9, "%v was broken in a run with %d faults", promise, len(m.Faults))
		}
	}
}
