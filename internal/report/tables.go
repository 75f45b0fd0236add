package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A table is one report, as its file and the page both show it.
type table struct {
	File, Title, Note string
	Columns           []string
	Count             int
	// row returns cells that are each an Amount, a text or a string of our own.
	row  func(int) []any
	Plot *plot
}

// A text is a member's own words.
type text string

func (r *Report) tables() []table {
	region := r.daily("region", "Money in the region", "All accounts together, the treasury and visitors' purses included.", func(d *Day) Flows { return d.Region })
	treasury := r.daily("treasury", "The treasury", "Its own statement has each line.", func(d *Day) Flows { return d.Treasury })
	return []table{r.summary(), region, treasury, r.balances(), r.trade(), r.large(), r.dormant(), r.debts()}
}

var flowColumns = []string{"opening", "issued", "received", "paid", "imported", "exported", "returned", "corrected", "closing"}

func (f Flows) cells() []any {
	return []any{f.Opening, f.Issued, f.Received, f.Paid, f.Imported, f.Exported, f.Returned, f.Corrected, f.Closing()}
}

func (r *Report) summary() table {
	verdict := "holds"
	if len(r.Audit.Findings) > 0 {
		verdict = "DOES NOT HOLD"
	}
	_, purses := r.ranked(func(a *Account) bool { return a.Home.Region != 0 }, closing)
	_, dormant := r.ranked(r.IsDormant, closing)
	_, debts := r.ranked(isDebtor, owes)
	var pending charter.Amount
	for _, trade := range r.Trade {
		pending += trade.Pending
	}
	rows := [][]any{
		{"Region", r.regionName(r.Audit.Region)},
		{"Period", r.Period()},
		{"Time zone", r.zoneName()},
		{"Backup taken", r.timestamp(r.Taken)},
		{"Deep audit", verdict},
		{"Currency", r.Charter.Currency.Code},
		{"Accounts", strconv.Itoa(len(r.Accounts))},
		{"Opening balances", r.Region.Opening},
		{"Issued", r.Region.Issued},
		{"Imported", r.Region.Imported},
		{"Exported", r.Region.Exported},
		{"Returned", r.Region.Returned},
		{"Corrected", r.Region.Corrected},
		{"Closing balances", r.Region.Closing()},
		{"Of which in the treasury", r.Treasury.Closing()},
		{"Of which in visitors' purses", purses},
		{"Of which dormant", dormant},
		{"Paid within the region", r.Region.Received},
		{"Exports pending", pending},
		{"Debts", debts},
	}
	return table{File: "summary", Title: "Summary", Columns: []string{"item", "value"}, Count: len(rows), row: func(i int) []any { return rows[i] }}
}

func (r *Report) zoneName() string {
	if r.Zone == time.Local {
		return (r.Until - 1).UTC().Local().Format("MST (UTC-07:00)") + " at the period's end"
	}
	return r.Zone.String()
}

func (r *Report) daily(file, title, note string, of func(*Day) Flows) table {
	var points []point
	for i := range r.Days {
		points = append(points, point{r.Days[i].Date.Format(time.DateOnly), of(&r.Days[i]).Closing()})
	}
	return table{
		File: file, Title: title, Note: note, Count: len(r.Days),
		Columns: append([]string{"date"}, flowColumns...),
		row:     func(i int) []any { return append([]any{points[i].label}, of(&r.Days[i]).cells()...) },
		Plot:    r.linePlot("Balance at the end of each day", points),
	}
}

func closing(a *Account) charter.Amount { return a.Closing }
func owes(a *Account) charter.Amount    { return a.Owes }
func isDebtor(a *Account) bool          { return a.Owes > 0 || a.OwedBefore > 0 }

// ranked returns some accounts, those with the greatest value first, and the sum of their values.
func (r *Report) ranked(wanted func(*Account) bool, value func(*Account) charter.Amount) (accounts []*Account, sum charter.Amount) {
	for i := range r.Accounts {
		if a := &r.Accounts[i]; wanted(a) {
			accounts, sum = append(accounts, a), sum+value(a)
		}
	}
	slices.SortFunc(accounts, func(a, b *Account) int { return cmp.Or(cmp.Compare(value(b), value(a)), cmp.Compare(a.ID, b.ID)) })
	return accounts, sum
}

// listing gives a table a row for each account, which says whose it is before the table's own cells.
func (r *Report) listing(t table, accounts []*Account, cells func(*Account) []any) table {
	t.Count, t.Columns = len(accounts), append([]string{"address", "name", "kind"}, t.Columns...)
	t.row = func(i int) []any {
		a := accounts[i]
		return append([]any{r.address(a.ID), text(a.Name), r.kind(a)}, cells(a)...)
	}
	return t
}

func (r *Report) kind(a *Account) string {
	switch {
	case a.ID == charter.Treasury:
		return "treasury"
	case a.Home.Region != 0:
		return "purse of " + r.Charter.FormatAddress(a.Home)
	case a.Closed:
		return "closed"
	}
	return "member"
}

func (r *Report) balances() table {
	accounts, sum := r.ranked(func(*Account) bool { return true }, closing)
	return r.listing(table{
		File: "balances", Title: "Balances", Columns: []string{"opening", "closing"},
		Note: fmt.Sprintf("They come to %s. Members' purses on other islands are in those islands' reports.", r.money(sum)),
		Plot: r.histogram("Accounts by closing balance", accounts, closing),
	}, accounts, func(a *Account) []any { return []any{a.Opening, a.Closing} })
}

func (r *Report) dormant() table {
	accounts, sum := r.ranked(r.IsDormant, closing)
	return r.listing(table{
		File: "dormant", Title: "Dormant accounts", Columns: []string{"unused_since", "closing"},
		Note: fmt.Sprintf("Accounts that had given no order and sent nothing for %d days. They hold %s.", r.DormantDays, r.money(sum)),
		Plot: r.histogram("Dormant accounts by closing balance", accounts, closing),
	}, accounts, func(a *Account) []any { return []any{r.timestamp(a.Used), a.Closing} })
}

func (r *Report) debts() table {
	accounts, sum := r.ranked(isDebtor, owes)
	return r.listing(table{
		File: "debts", Title: "Debts", Columns: []string{"opening_debt", "closing_debt"},
		Note: fmt.Sprintf("What corrections have charged and accounts could not yet pay. It comes to %s.", r.money(sum)),
		Plot: r.histogram("Accounts by closing debt", accounts, owes),
	}, accounts, func(a *Account) []any { return []any{a.OwedBefore, a.Owes} })
}

func (r *Report) trade() table {
	var points []point
	for _, t := range r.Trade {
		if t.Flows != (Flows{}) {
			points = append(points, point{r.regionName(t.Peer), t.Closing()})
		}
	}
	return table{
		File: "trade", Title: "Trade with each island", Count: len(r.Trade),
		Note:    "The net position is all that has ever come from an island, less all that has gone there. Pending exports count as gone.",
		Columns: []string{"island", "opening_position", "imported", "exported", "returned", "corrected", "net", "closing_position", "pending"},
		row: func(i int) []any {
			t := r.Trade[i]
			return []any{r.regionName(t.Peer), t.Opening, t.Imported, t.Exported, t.Returned, t.Corrected, t.Closing() - t.Opening, t.Closing(), t.Pending}
		},
		Plot: barPlot("Net position at the period's end, in "+r.Charter.Currency.Code, points, r.number),
	}
}

func (r *Report) large() table {
	const plotted = 10
	note := fmt.Sprintf("The period's largest payments, up to %d of them.", Largest)
	if r.Large != 0 {
		note = fmt.Sprintf("Every payment of %s or more.", r.money(r.Large))
	}
	var points []point
	for _, line := range r.Payments[:min(plotted, len(r.Payments))] {
		points = append(points, point{r.dateOf(line.Time).Format(time.DateOnly) + ", " + line.Kind.String(), size(&line)})
	}
	names := map[charter.Address]text{}
	for _, a := range r.Accounts {
		names[r.here(a.ID)] = text(a.Name)
	}
	return table{
		File: "large-payments", Title: "Large payments", Note: note + " Names on other islands are unknown here.", Count: len(r.Payments),
		Columns: []string{"time", "amount", "kind", "payer", "payer_name", "payee", "payee_name", "memo"},
		row: func(i int) []any {
			line := &r.Payments[i]
			payer, payee := r.here(line.Account), line.Counterparty
			if line.Amount > 0 {
				payer, payee = payee, payer
			}
			to := r.Charter.FormatAddress(payee)
			if line.Kind == ledger.Exported && r.loads[ledger.ExportID{Destination: payee.Region, Index: line.Index}] {
				to = "own purse on " + r.regionName(payee.Region)
			}
			return []any{r.timestamp(line.Time), size(line), line.Kind.String(), r.Charter.FormatAddress(payer), names[payer], to, names[payee], text(line.Memo)}
		},
		Plot: barPlot("The largest, in "+r.Charter.Currency.Code, points, r.number),
	}
}

func (r *Report) here(account charter.AccountID) charter.Address {
	return charter.Address{Region: r.Audit.Region, Account: account}
}

func (r *Report) address(account charter.AccountID) string {
	return r.Charter.FormatAddress(r.here(account))
}

func (r *Report) regionName(id charter.RegionID) string { return r.Charter.Region(id).Name }
