// Package statement writes an account's history as CSV, as an hledger journal or as camt.053.
package statement

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/payback"
)

// A Writer fetches the lines of a member's statement, a page at a time.
type Writer struct {
	*office.Office
	keys     *keyring.Keyring
	describe *describe.Describer
}

// NewWriter reads nothing yet.
func NewWriter(o *office.Office, keys *keyring.Keyring) *Writer {
	return &Writer{Office: o, keys: keys, describe: describe.NewDescriber(o)}
}

// OwnExports returns a test for the lines that take the holder's money to or from a purse, or return
// it. If a line does not say, the region is asked about its export, until that has to set failed.
func (st *Writer) OwnExports(member *keyring.Actor, failed *error) func(client.Line) bool {
	account, err := member.Account(st.Patience(), member.AccountID)
	*failed = err
	return func(line client.Line) bool {
		if line.Purpose != "" {
			return slices.Contains([]string{client.PurposeLoad, client.PurposeHomecoming, client.PurposeOwn}, line.Purpose)
		}
		if *failed != nil || line.Export == nil || line.Export.Source != member.Region.ID {
			return false
		}
		if line.Counterparty != account.Home && line.Counterparty != st.RegionName(line.Export.Destination) {
			return false
		}
		export, err := member.Export(st.Patience(), member.AccountID, *line.Export)
		*failed = err
		return slices.Contains([]string{certificate.Purse.String(), certificate.Grant.String(), certificate.Homecoming.String()}, export.Purpose)
	}
}

// WriteQuietPeriod opens a journal that has no lines with the balance that the last before it left.
func (st *Writer) WriteQuietPeriod(w io.Writer, member *keyring.Actor, from charter.Time) error {
	before, err := member.History(st.Patience(), member.AccountID, client.HistoryQuery{Until: from, NewestFirst: true, Limit: 1})
	if len(before.Lines) > 0 {
		writeOpening(w, st.Charter.Currency, st.keys.AddressOf(member), dateOf(from), before.Lines[0].Balance)
	}
	return err
}

// AllLines yields every line of a query, each time that it is run, until it has to stop early and set failed.
func (st *Writer) AllLines(member *keyring.Actor, query client.HistoryQuery, failed *error) iter.Seq[client.Line] {
	return st.linesOfPages(member, query, failed, new(client.HistoryPage))
}

// linesOfPages is allLines, and keeps in page the one that the line in hand came from.
func (st *Writer) linesOfPages(member *keyring.Actor, query client.HistoryQuery, failed *error, page *client.HistoryPage) iter.Seq[client.Line] {
	return func(yield func(client.Line) bool) {
		query := query
		query.Limit = LeastPage
		for more := *failed == nil; more; {
			began := time.Now()
			*page, *failed = member.History(st.Patience(), member.AccountID, query)
			query.Limit = NextPage(query.Limit, time.Since(began), st.Timeout)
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

// LeastPage is a few kilobytes.
const LeastPage = 20

// NextPage returns how many lines should take a quarter of the timeout, going by the last page.
func NextPage(lines int, took, timeout time.Duration) int {
	return int(min(max(float64(lines)*float64(timeout/4)/float64(max(took, 1)), LeastPage), client.MaxPage))
}

// shown returns a line with its text as people should read it. Its Digest is then another.
func (st *Writer) shown(line client.Line) client.Line {
	line.Counterparty, line.Memo = st.describe.OtherParty(line), describe.OneLine(payback.MemoOn(line))
	return line
}

func (st *Writer) AsShown(lines iter.Seq[client.Line]) iter.Seq[client.Line] {
	return func(yield func(client.Line) bool) {
		lines(func(line client.Line) bool { return yield(st.shown(line)) })
	}
}

func dateOf(t charter.Time) string { return t.UTC().Local().Format(time.DateOnly) }

func writeOpening(w io.Writer, currency charter.Currency, address, date string, balance charter.Amount) {
	if balance != 0 {
		fmt.Fprintf(w, "\n%s opening balance\n    assets:islandline:%s  = %s\n    equity:opening\n", date, address, currency.Format(balance))
	}
}
