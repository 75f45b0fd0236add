package judge

import (
	"fmt"
	"strconv"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
)

// faultsOfPostings demands each line of the period that moved money once, and no other.
func (j *judge) faultsOfPostings(r *record.Report, b *books, end cut) (faults []string) {
	listed := map[*line]bool{}
	for _, row := range rowsOf(r.Files["postings.csv"]) {
		address, _ := j.charter.ParseAddress(row["address"])
		a := b.accounts[address]
		seq, _ := strconv.Atoi(row["line"])
		if a == nil || seq <= a.linesBefore(r.From) || seq > a.linesBefore(end.beyond) {
			faults = append(faults, fmt.Sprintf("%v is no line of the period", row))
			continue
		}
		l := a.lines[seq-1]
		if listed[l] || amountOf(row["amount"]) != l.Amount || amountOf(row["balance"]) != l.Balance || row["kind"] != l.Kind {
			faults = append(faults, fmt.Sprintf("%v is listed twice, or is not %s of %d, leaving %d", row, l.Kind, l.Amount, l.Balance))
		}
		listed[l] = true
	}
	for _, a := range b.accounts {
		for _, l := range a.lines[a.linesBefore(r.From):a.linesBefore(max(r.From, end.sure))] {
			if l.Amount != 0 && !listed[l] {
				faults = append(faults, fmt.Sprintf("line %d of %s is not among the postings", l.Seq, a.Summary.Address))
			}
		}
	}
	return faults
}

// faultsOfTrial demands that the trial balance's sides are equal, and that it has the accounts' closing balances.
func faultsOfTrial(r *record.Report, closing charter.Amount) []string {
	var excess, held charter.Amount
	rows := rowsOf(r.Files["trial-balance.csv"])
	for _, row := range rows {
		credit := amountOf(row["credit"]) - amountOf(row["debit"])
		excess += credit
		switch row["account"] {
		case "Treasury", "Members", "Visitors' purses":
			held += credit
		}
	}
	if excess != 0 || held != closing {
		return []string{fmt.Sprintf("the accounts close at %d, and the trial balance is %v", closing, rows)}
	}
	return nil
}
