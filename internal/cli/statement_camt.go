package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/camt"
)

// writeCamt first finds the period's last line, since the closing balance comes before the entries. It takes no later one.
func (s *session) writeCamt(w io.Writer, member *actor, query client.HistoryQuery, code string) (err error) {
	currency, err := s.camtCurrency(code)
	if err != nil {
		return err
	}
	now, err := member.Time(s.patience())
	if err != nil {
		return err
	}
	if query.From > now.Time {
		return usagef("--from is in the future")
	}
	account, err := member.Account(s.patience(), member.account)
	if err != nil {
		return err
	}
	query.Before, query.History = account.Seq+1, account.History
	ending := query
	ending.From, ending.NewestFirst = 0, true
	last, err := s.firstLine(member, ending)
	if err != nil {
		return err
	}
	first, err := s.firstLine(member, query)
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
		Opening: last.Balance, Closing: last.Balance, Lines: s.linesOfPages(member, query, &err, &page), Shown: s.shown,
		BeforeLevel4: func(line client.Line) bool { return page.Level4From == 0 || line.Seq < page.Level4From },
	}
	if first.Seq != 0 {
		statement.Opening = first.Balance - first.Amount
	}
	unwritten := statement.Write(w)
	return cmp.Or(err, unwritten)
}

// camtCurrency returns the network's currency, under another code if one is given.
func (s *session) camtCurrency(code string) (charter.Currency, error) {
	currency := s.charter.Currency
	currency.Code = cmp.Or(strings.ToUpper(code), currency.Code)
	if err := camt.CheckCurrency(currency); err != nil && code != "" {
		return currency, usagef("--currency: %v", err)
	} else if err != nil {
		fmt.Fprintf(s.stderr, "hint: %v. For a reader such as Firefly III, name another with --currency\n", err)
	}
	return currency, nil
}

// firstLine returns the zero Line if the query has none.
func (s *session) firstLine(member *actor, query client.HistoryQuery) (client.Line, error) {
	query.Limit = 1
	page, err := member.History(s.patience(), member.account, query)
	return append(page.Lines, client.Line{})[0], err
}
