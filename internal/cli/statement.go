package cli

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/mistake"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

type statementCommand struct {
	From   moment `placeholder:"DATE" help:"The first day. Default: the account's first."`
	To     moment `placeholder:"DATE" help:"The last day. Default: today."`
	Format string `enum:"csv,hledger,camt.053" default:"csv" help:"csv, hledger or camt.053."`

	// NoOpening has no gain to measure. It is off since a journal that is read by itself needs its opening balance.
	// Use it for every import but the first. See journal/files-that-people-save.md.
	NoOpening bool `help:"Leave out the opening balance, for \"hledger import\" into books that have the period before."`
	// Currency has no gain to measure. It is off since only the bookkeeper knows which code her books can spare.
	// Use it for a reader that refuses the charter's. See journal/bugs/camt-statements-misled-their-readers.md.
	Currency string `placeholder:"CODE" help:"For camt.053: an ISO 4217 code to write in place of the network's own. Amounts are not converted."`
}

func (c statementCommand) Run(s *session) error {
	member, err := s.member()
	if err := cmp.Or(err, c.check(s)); err != nil {
		return err
	}
	return c.write(s, member)
}

func (c statementCommand) check(s *session) error {
	if until := c.To.after(); until != 0 && until <= c.From.first() {
		return usagef("--to is before --from")
	}
	switch {
	case s.JSON && c.Format != "csv":
		return usagef("give --json or --format, and not both")
	case c.NoOpening && c.Format != "hledger":
		return usagef("--no-opening is for --format hledger")
	case c.Currency != "" && c.Format != "camt.053":
		return usagef("--currency is for --format camt.053")
	}
	return nil
}

// write prints nothing until the statement is whole, since programs import as much of one as there is.
// It waits in memory, packed, so that no copy is left on a disk.
func (c statementCommand) write(s *session, member *actor) error {
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestSpeed) // Only the level can be wrong.
	if err := cmp.Or(c.compose(s, member, packer), packer.Close()); err != nil {
		return err
	}
	written, err := io.Copy(s.stdout, flate.NewReader(&packed))
	if err != nil {
		unwrite(s.stdout, written)
	}
	return err
}

// unwrite takes back the last bytes that were written, if they went to a file, as when its disk has filled.
func unwrite(w io.Writer, count int64) {
	switch to := w.(type) {
	case *checkedWriter:
		unwrite(to.to, count)
	case *os.File:
		if start, err := to.Seek(-count, io.SeekCurrent); err == nil && count > 0 {
			to.Truncate(start)
		}
	}
}

func (c statementCommand) compose(s *session, member *actor, out io.Writer) (err error) {
	query := client.HistoryQuery{From: c.From.first(), Until: c.To.after()}
	lines := s.allLines(member, query, &err)
	switch {
	case s.JSON:
		for line := range lines {
			json.NewEncoder(out).Encode(line)
		}
	case c.Format == "csv":
		writeCSV(out, s.charter.Currency, s.asShown(lines))
	case c.Format == "camt.053":
		err = s.writeCamt(out, member, query, c.Currency)
	default:
		var unasked error
		written := writeJournal(out, s.charter.Currency, s.addressOf(member), s.asShown(lines), s.ownExports(member, &unasked), !c.NoOpening)
		err = cmp.Or(err, unasked)
		if err == nil && query.From != 0 && !c.NoOpening {
			fmt.Fprintln(s.stderr, "hint:", importHint)
			if !written {
				err = s.writeQuietPeriod(out, member, query.From)
			}
		}
	}
	return err
}

// importHint is needed because hledger works out a file's opening balance before it looks at the books.
const importHint = `for "hledger import" into books that have the period before, add --no-opening`

// ownExports returns a test for the lines that take the holder's money to or from a purse, or return
// it. If a line does not say, the region is asked about its export, until that has to set failed.
func (s *session) ownExports(member *actor, failed *error) func(client.Line) bool {
	account, err := member.Account(s.patience(), member.account)
	*failed = err
	return func(line client.Line) bool {
		if line.Purpose != "" {
			return slices.Contains([]string{client.PurposeLoad, client.PurposeHomecoming, client.PurposeOwn}, line.Purpose)
		}
		if *failed != nil || line.Export == nil || line.Export.Source != member.region.ID {
			return false
		}
		if line.Counterparty != account.Home && line.Counterparty != s.regionName(line.Export.Destination) {
			return false
		}
		export, err := member.Export(s.patience(), member.account, *line.Export)
		*failed = err
		return slices.Contains([]string{certificate.Purse.String(), certificate.Grant.String(), certificate.Homecoming.String()}, export.Purpose)
	}
}

// writeQuietPeriod opens a journal that has no lines with the balance that the last before it left.
func (s *session) writeQuietPeriod(w io.Writer, member *actor, from charter.Time) error {
	before, err := member.History(s.patience(), member.account, client.HistoryQuery{Until: from, NewestFirst: true, Limit: 1})
	if len(before.Lines) > 0 {
		writeOpening(w, s.charter.Currency, s.addressOf(member), dateOf(from), before.Lines[0].Balance)
	}
	return err
}

// allLines yields every line of a query, each time that it is run, until it has to stop early and set failed.
func (s *session) allLines(member *actor, query client.HistoryQuery, failed *error) iter.Seq[client.Line] {
	return s.linesOfPages(member, query, failed, new(client.HistoryPage))
}

// linesOfPages is allLines, and keeps in page the one that the line in hand came from.
func (s *session) linesOfPages(member *actor, query client.HistoryQuery, failed *error, page *client.HistoryPage) iter.Seq[client.Line] {
	return func(yield func(client.Line) bool) {
		query := query
		query.Limit = leastPage
		for more := *failed == nil; more; {
			began := time.Now()
			*page, *failed = member.History(s.patience(), member.account, query)
			query.Limit = nextPage(query.Limit, time.Since(began), s.Timeout)
			for _, line := range page.Lines {
				query.After = line.Seq
				query.History = line.History
				if !yield(line) {
					return
				}
			}
			more = page.More && *failed == nil
		}
	}
}

// leastPage is a few kilobytes.
const leastPage = 20

// nextPage returns how many lines should take a quarter of the timeout, going by the last page.
func nextPage(lines int, took, timeout time.Duration) int {
	return int(min(max(float64(lines)*float64(timeout/4)/float64(max(took, 1)), leastPage), client.MaxPage))
}

// shown returns a line with its text as people should read it. Its Digest is then another.
func (s *session) shown(line client.Line) client.Line {
	line.Counterparty, line.Memo = s.otherParty(line), oneLine(mistake.MemoOn(line))
	return line
}

func (s *session) asShown(lines iter.Seq[client.Line]) iter.Seq[client.Line] {
	return func(yield func(client.Line) bool) {
		lines(func(line client.Line) bool { return yield(s.shown(line)) })
	}
}

func writeCSV(w io.Writer, currency charter.Currency, lines iter.Seq[client.Line]) {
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

func dateOf(t charter.Time) string { return t.UTC().Local().Format(time.DateOnly) }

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

func writeOpening(w io.Writer, currency charter.Currency, address, date string, balance charter.Amount) {
	if balance != 0 {
		fmt.Fprintf(w, "\n%s opening balance\n    assets:islandline:%s  = %s\n    equity:opening\n", date, address, currency.Format(balance))
	}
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

// writeJournal writes hledger's format, and reports whether there was any line. If it opens with a balance it asserts
// the one after each line; otherwise hledger would refuse the file. It goes through the lines twice, so that it need not hold them.
func writeJournal(w io.Writer, currency charter.Currency, address string, lines iter.Seq[client.Line], isOwn func(client.Line) bool, opens bool) (written bool) {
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
