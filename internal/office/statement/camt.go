package statement

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/camt"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// WriteCamt first finds the period's last line, since the closing balance comes before the entries. It takes no later one.
func (st *Writer) WriteCamt(w io.Writer, member *keyring.Actor, query client.HistoryQuery, code string) (err error) {
	currency, err := st.camtCurrency(code)
	if err != nil {
		return err
	}
	now, err := member.Time(st.Patience())
	if err != nil {
		return err
	}
	if query.From > now.Time {
		return failure.Usagef("--from is in the future")
	}
	account, err := member.Account(st.Patience(), member.AccountID)
	if err != nil {
		return err
	}
	query.Before, query.History = account.Seq+1, account.History
	ending := query
	ending.From, ending.NewestFirst = 0, true
	last, err := st.firstLine(member, ending)
	if err != nil {
		return err
	}
	first, err := st.firstLine(member, query)
	if err != nil {
		return err
	}
	end := now.Time
	if query.Until != 0 {
		end = min(end, query.Until-1)
	}
	var page client.HistoryPage
	statement := camt.Statement{
		Currency: currency, Address: account.Address, Name: account.Name, Made: time.Now(),
		From: min(cmp.Or(query.From, first.Time, end), end).UTC().Local(), To: end.UTC().Local(),
		Opening: last.Balance, Closing: last.Balance, Lines: st.linesOfPages(member, query, &err, &page), Shown: st.shown,
		BeforeLevel4: func(line client.Line) bool { return page.Level4From == 0 || line.Seq < page.Level4From },
	}
	if first.Seq != 0 {
		statement.Opening = first.Balance - first.Amount
	}
	unwritten := statement.Write(w)
	return cmp.Or(err, unwritten)
}

// camtCurrency returns the network's currency, under another code if one is given.
func (st *Writer) camtCurrency(code string) (charter.Currency, error) {
	currency := st.Charter.Currency
	currency.Code = cmp.Or(strings.ToUpper(code), currency.Code)
	if err := camt.CheckCurrency(currency); err != nil && code != "" {
		return currency, failure.Usagef("--currency: %v", err)
	} else if err != nil {
		fmt.Fprintf(st.Stderr, "hint: %v. For a reader such as Firefly III, name another with --currency\n", err)
	}
	return currency, nil
}

// firstLine returns the zero Line if the query has none.
func (st *Writer) firstLine(member *keyring.Actor, query client.HistoryQuery) (client.Line, error) {
	query.Limit = 1
	page, err := member.History(st.Patience(), member.AccountID, query)
	return append(page.Lines, client.Line{})[0], err
}
