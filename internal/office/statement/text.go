package statement

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

func WriteCSV(w io.Writer, currency charter.Currency, lines iter.Seq[client.Line]) {
	io.WriteString(w, "\uFEFF") // Excel reads UTF-8 only after a byte order mark.
	table := csv.NewWriter(w)
	table.Write([]string{"line", "time", "kind", "amount", "balance", "currency", "with", "export", "order", "memo"})
	for line := range lines {
		var export, id string
		if line.Export != nil {
			export = "export " + line.Export.String() // Bare, a spreadsheet would take it for a date.
		}
		if line.Order != (order.ID{}) {
			id = line.Order.String()
		}
		table.Write([]string{
			strconv.FormatUint(line.Seq, 10), line.Time.UTC().Local().Format(time.RFC3339), line.Kind,
			currency.Number(line.Amount), currency.Number(line.Balance), currency.Code,
			line.Counterparty, export, id, sheet.Defuse(line.Memo),
		})
	}
	table.Flush()
}

// A dateRun is some lines in a row, up to and with last, that a journal gives one date.
type dateRun struct {
	last uint64
	date string
}

// journalDates gives each line the earliest date of itself and all that follow. hledger checks balances
// in order of date, and a region's time steps back only to undo a false jump forward.
func journalDates(lines iter.Seq[client.Line]) (runs []dateRun) {
	for line := range lines {
		date := dateOf(line.Time)
		for len(runs) > 0 && runs[len(runs)-1].date >= date {
			runs = runs[:len(runs)-1]
		}
		runs = append(runs, dateRun{line.Seq, date})
	}
	return runs
}

// otherAccount says where a line's money came from or went. What comes back undoes an expense, and is no income.
func otherAccount(line client.Line, isOwn func(client.Line) bool) string {
	party := cmp.Or(line.Counterparty, line.Kind)
	switch {
	case line.Kind == client.KindMovedIn && line.Purpose == "", isOwn(line):
		return "equity:transfers:" + party
	case line.Kind == client.KindReturned, line.Kind == client.KindRefundReceived, line.IsRefund(), line.Amount < 0:
		return "expenses:" + party
	}
	return "income:" + party
}

// WriteJournal writes hledger's format, and reports whether there was any line. If it opens with a balance it asserts
// the one after each line; otherwise hledger would refuse the file. It goes through the lines twice, so that it need not hold them.
func WriteJournal(w io.Writer, currency charter.Currency, address string, lines iter.Seq[client.Line], isOwn func(client.Line) bool, opens bool) (written bool) {
	fmt.Fprintf(w, "; Statement of %s\ndecimal-mark .\n", address)
	beforeBalance := " = "
	if !opens {
		beforeBalance = "  ; leaves "
	}
	runs := journalDates(lines)
	for line := range lines {
		for len(runs) > 0 && line.Seq > runs[0].last {
			runs = runs[1:]
		}
		if len(runs) == 0 {
			break // It has come since.
		}
		date := runs[0].date
		if !written && opens {
			writeOpening(w, currency, address, date, line.Balance-line.Amount)
		}
		written = true
		// After a semicolon, a memo could carry tags that hledger obeys.
		memo := strings.Join(strings.Fields(strings.ReplaceAll(line.Memo, ";", ",")), " ")
		fmt.Fprintf(w, "\n%s (%d) %s\n", date, line.Seq, strings.TrimSuffix(line.Kind+" | "+memo, " | "))
		fmt.Fprintf(w, "    assets:islandline:%s  %s%s%s\n", address, currency.Format(line.Amount), beforeBalance, currency.Format(line.Balance))
		if line.Amount != 0 {
			fmt.Fprintf(w, "    %s\n", otherAccount(line, isOwn))
		}
	}
	return written
}
