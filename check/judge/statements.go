package judge

import (
	"encoding/xml"
	"slices"
	"strconv"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
)

// A movement is a line that moved money.
type movement struct {
	seq             uint64
	amount, balance charter.Amount
}

// statements demands that each has just its period's lines. One that runs to the present must have all that were acknowledged before it.
func (j *judge) statements() {
	for _, s := range j.Statements {
		a := j.living(s.Account)
		if a == nil {
			continue
		}
		first, last := a.linesBefore(s.From), len(a.lines)
		if s.Until != 0 {
			last = a.linesBefore(s.Until)
		}
		due := slices.DeleteFunc(slices.Clone(a.lines[first:last]), func(l *line) bool { return l.Amount == 0 })

		promised, stated, sound := promise.Reports, movementsInCSV(s.Command.Stdout), true
		if slices.Contains(s.Command.Args, "camt.053") {
			promised = promise.ShopTools
			stated, sound = movementsInCamt(s.Command.Stdout, a.balanceAt(first))
		}
		if len(stated) < len(due) && s.Until == 0 && !shownBefore(due[len(stated):], s.Command.Start) {
			due = due[:len(stated)]
		}
		same := slices.EqualFunc(stated, due, func(m movement, l *line) bool { return m == movement{l.Seq, l.Amount, l.Balance} })
		j.demand(promised, s.Command.Exit == record.ExitDone && sound && same, "the statement of %s for %+v has %d lines, and does not agree with the %d of its history: %v",
			j.name(s.Account), s.Period, len(stated), len(due), s.Command)
	}
}

func movementsInCSV(text string) (stated []movement) {
	for _, row := range rowsOf(text) {
		if seq, _ := strconv.ParseUint(row["line"], 10, 64); amountOf(row["amount"]) != 0 {
			stated = append(stated, movement{seq, amountOf(row["amount"]), amountOf(row["balance"])})
		}
	}
	return stated
}

// A camtSum is a balance or an entry.
type camtSum struct {
	NtryRef        uint64
	Amt, CdtDbtInd string
}

func (s camtSum) amount() charter.Amount {
	if s.CdtDbtInd == "DBIT" {
		return -amountOf(s.Amt)
	}
	return amountOf(s.Amt)
}

// movementsInCamt also reports whether the document opens with a balance, and closes with what its entries make of that.
func movementsInCamt(text string, opening charter.Amount) (stated []movement, sound bool) {
	var document struct {
		Balances []camtSum `xml:"BkToCstmrStmt>Stmt>Bal"`
		Entries  []camtSum `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	if xml.Unmarshal([]byte(text), &document) != nil || len(document.Balances) != 2 {
		return nil, false
	}
	balance := opening
	for _, entry := range document.Entries {
		balance += entry.amount()
		stated = append(stated, movement{entry.NtryRef, entry.amount(), balance})
	}
	return stated, document.Balances[0].amount() == opening && document.Balances[1].amount() == balance
}
