package check

import "kestrelsound.coop/islandline/internal/lab/drill/record"

var topics = map[record.Topic]Promise{
	record.Payrolls: Payrolls, record.Refunds: Refunds, record.Keys: Keys, record.Accounts: Accounts,
	record.Purses: Purses, record.Allowances: Allowances, record.Certificates: Certificates,
	record.Caps: Caps, record.Rotations: Rotations, record.Drives: Drives,
	record.Supply: P8, record.Alarms: Alarms, record.Audits: Audits, record.Attacks: Attacks, record.Backups: P1,
}

func (m *model) checkErrands() {
	for _, e := range m.Errands {
		m.count(topics[e.Topic], 1)
		if e.Saw != e.Want {
			m.fail(topics[e.Topic], "in the errand of %v, by %v, %s: saw %s, want %s", e.Account, e.At, e.What, e.Saw, e.Want)
		}
	}
}
