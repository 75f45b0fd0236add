package cli

import (
	"bufio"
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
	"kestrelsound.coop/islandline/order"
)

type statementCommand struct {
	From   moment `placeholder:"DATE" help:"The first day. Default: the account's first."`
	To     moment `placeholder:"DATE" help:"The last day. Default: today."`
	Format string `enum:"csv,hledger" default:"csv" help:"csv or hledger."`
}

func (c statementCommand) Run(s *session) error {
	member, err := s.member()
	if err != nil {
		return err
	}
	query := client.HistoryQuery{From: c.From.first(), Limit: client.MaxPage}
	if last := c.To.last(); last != 0 {
		if last < query.From {
			return usagef("--to is before --from")
		}
		query.Until = last + 1
	}
	lines := s.allLines(member, query, &err)
	out := bufio.NewWriter(s.stdout)
	switch {
	case s.JSON:
		for line := range lines {
			s.report(line, "")
		}
	case c.Format == "csv":
		writeCSV(out, s.charter.Currency, lines)
	default:
		writeJournal(out, s.charter.Currency, s.addressOf(member), lines)
	}
	return cmp.Or(err, out.Flush())
}

// allLines yields every page of a query, and sets failed if it has to stop early.
func (s *session) allLines(member *actor, query client.HistoryQuery, failed *error) iter.Seq[client.Line] {
	return func(yield func(client.Line) bool) {
		for more := true; more; {
			var history client.HistoryPage
			history, *failed = member.History(s.patience(), member.account, query)
			for _, line := range history.Lines {
				if !s.JSON {
					line.Counterparty = s.otherParty(line)
					line.Memo = oneLine(line.Memo)
				}
				query.After = line.Seq
				query.History = line.History
				if !yield(line) {
					return
				}
			}
			more = history.More && *failed == nil
		}
	}
}

func writeCSV(w io.Writer, currency charter.Currency, lines iter.Seq[client.Line]) {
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
			line.Counterparty, export, id, defuse(line.Memo),
		})
	}
	table.Flush()
}

// defuse keeps a spreadsheet from running a stranger's memo as a formula. Some
// split rows at semicolons, so what follows one is defused as well.
func defuse(memo string) string {
	cells := strings.Split(memo, ";")
	for i, cell := range cells {
		if strings.IndexAny(strings.TrimLeft(cell, " \t\r\n\""), "=+-@＝＋－＠") == 0 {
			cells[i] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}

// writeJournal writes hledger's format, asserting the balance after each line.
func writeJournal(w io.Writer, currency charter.Currency, address string, lines iter.Seq[client.Line]) {
	fmt.Fprintf(w, "; Statement of %s\ndecimal-mark .\n", address)
	var date string
	for line := range lines {
		first := date == ""
		// hledger checks balances in order of date, and a region's clock may step back.
		date = max(date, line.Time.UTC().Local().Format(time.DateOnly))
		if opening := line.Balance - line.Amount; first && opening != 0 {
			fmt.Fprintf(w, "\n%s opening balance\n    assets:islandline:%s  = %s\n    equity:opening\n", date, address, currency.Format(opening))
		}
		other := "income:" + cmp.Or(line.Counterparty, line.Kind)
		if line.Amount < 0 {
			other = "expenses:" + cmp.Or(line.Counterparty, line.Kind)
		}
		// After a semicolon, a memo could carry tags that hledger obeys.
		memo := strings.Join(strings.Fields(strings.ReplaceAll(line.Memo, ";", ",")), " ")
		fmt.Fprintf(w, "\n%s (%d) %s\n", date, line.Seq, strings.TrimSuffix(line.Kind+" | "+memo, " | "))
		fmt.Fprintf(w, "    assets:islandline:%s  %s = %s\n", address, currency.Format(line.Amount), currency.Format(line.Balance))
		if line.Amount != 0 {
			fmt.Fprintf(w, "    %s\n", other)
		}
	}
}
