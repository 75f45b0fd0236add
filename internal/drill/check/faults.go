package check

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/drill/record"
)

// A region has failed to take payments if it answers none for this long with a
// working majority. That is no test of speed: an election takes under a second.
const longestSilence = 20 * time.Second

// checkSplits demands that a region went on paying while it was cut off, except
// while a fault may have cost it its majority.
func (m *model) checkSplits() {
	for _, split := range m.Splits {
		asked, answered := m.localPayments(split)
		m.count(P6, len(answered))
		for _, sent := range asked {
			until := sent.Add(longestSilence)
			if until > split.Until {
				break
			}
			next, _ := slices.BinarySearch(answered, sent)
			if (next == len(answered) || answered[next] > until) && !m.outage(split.Region, sent, until) {
				m.fail(P6, "region %d was cut off and answered no payment from %v to %v", split.Region, sent, until)
				break
			}
		}
		if len(asked) > 0 && len(answered) == 0 && split.Until.Sub(asked[0]) > longestSilence/4 && !m.outage(split.Region, split.From, split.Until) {
			m.fail(P6, "region %d answered no payment while it was cut off, from %v to %v", split.Region, split.From, split.Until)
		}
	}
}

// localPayments returns when payments were sent and answered during a split.
func (m *model) localPayments(split record.Split) (asked, answered []record.Time) {
	for i := range m.Orders {
		o := &m.Orders[i]
		if o.Payer.Region != split.Region || o.Sent < split.From || o.Sent >= split.Until {
			continue
		}
		if !sound(o) || o.Kind != record.Pay || o.Crosses() || o.Via != record.AnyNode {
			continue
		}
		asked = append(asked, o.Sent)
		if o.Answer.Decided() && o.Done < split.Until {
			answered = append(answered, o.Done)
		}
	}
	slices.Sort(asked)
	slices.Sort(answered)
	return asked, answered
}

func (m *model) outage(region charter.RegionID, from, until record.Time) bool {
	return slices.ContainsFunc(m.Faults, func(f record.Fault) bool {
		return f.Outage && f.Region == region && f.From < until && f.Until > from
	})
}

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
