package check

import "kestrelsound.coop/islandline/internal/lab/drill/record"

// checkScans demands that each page was given its own network's charter, and that a
// member who scanned a code was shown the account that it names.
func (m *model) checkScans() {
	m.count(Reads, len(m.Charters)+len(m.Payees))
	for _, read := range m.Charters {
		if read.Here != read.Account.Region {
			m.fail(Reads, "a page of %v was given a false charter, or that of region %d", read.Account, read.Here)
		}
	}
	for _, read := range m.Payees {
		want := record.PayeeRead{Call: read.Call, Account: read.Account, Payee: read.Payee, Shown: read.Payee}
		if read.Payee.Region == read.Account.Region {
			want.Open = true
			want.Name = record.SumOf(record.NameOf(m.rolls[read.Payee.Region].Place(read.Payee.Account)))
		} else {
			want.Elsewhere = true
		}
		if read != want {
			m.fail(Reads, "a scan showed %#v, and should have shown %#v", read, want)
		}
	}
}
