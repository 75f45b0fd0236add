package report

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Write saves the reports and the region's totals in a directory. Only their owner may read them.
func (r *Report) Write(dir string) error {
	totals := r.Totals()
	if err := save(dir, TotalsFile, totals.write); err != nil {
		return err
	}
	region := r.daily("region", "Money in the region", "All accounts together, the treasury and visitors' purses included.", func(d *Day) Flows { return d.Region })
	treasury := r.daily("treasury", "The treasury", "Its own statement has each line.", func(d *Day) Flows { return d.Treasury })
	return document{
		amounts: r.amounts, of: r.regionName(r.Audit.Region), period: r.Period(), warnings: r.Warnings(),
		tables: []table{r.summary(), r.trialBalance(totals), region, treasury, r.balances(), r.trade(), r.pending(), r.large(), r.dormant(), r.debts()},
	}.write(dir)
}

// Warnings are what a reader must know before she relies on the figures.
func (r *Report) Warnings() (warnings []string) {
	for _, finding := range r.Audit.Findings {
		warnings = append(warnings, "The audit does not hold: "+finding.Text+".")
	}
	if r.Fenced {
		warnings = append(warnings, "These books were restored, and the trustees had not finished correcting them.")
	} else if len(r.Unreconciled) > 0 {
		warnings = append(warnings, fmt.Sprintf("After a loss of history or of keys, the trustees had not finished correcting these books' trade with %s.", strings.Join(r.Unreconciled, ", ")))
	}
	if r.CorrectedLater > 0 {
		warnings = append(warnings, fmt.Sprintf("Payments between regions from before this period's end that the trustees have corrected since: %d. They count on the day of the correction, so these balances do not allow for them.", r.CorrectedLater))
	}
	if r.Redated > 0 {
		warnings = append(warnings, fmt.Sprintf("Lines that a wrong clock dated in the future: %d. They count from when the time came back, though statements show the false dates.", r.Redated))
	}
	return warnings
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
		pending += trade.Pending.Sum()
	}
	rows := [][]any{
		{"Region", r.regionName(r.Audit.Region)},
		{"Period", r.Period()},
		{"Time zone", r.zoneName()},
		{"Books copied", r.timestamp(r.Taken)},
		{"Deep audit", verdict},
		{"Currency", r.Code},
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
	return table{File: "summary", Title: "Summary", Columns: []string{"item", "value"}}.with(rows)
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
			return []any{r.regionName(t.Peer), t.Opening, t.Imported, t.Exported, t.Returned, t.Corrected, t.Closing() - t.Opening, t.Closing(), t.Pending.Sum()}
		},
		Plot: barPlot("Net position at the period's end, in "+r.Code, points, r.number),
	}
}

func (r *Report) pending() table {
	var rows [][]any
	for _, t := range r.Trade {
		if sum := t.Pending.Sum(); sum != 0 {
			rows = append(rows, append([]any{r.regionName(t.Peer), sum}, t.Pending.cells()...))
		}
	}
	return table{
		File: "in-flight", Title: "Money in flight, by age", Columns: append([]string{"to", "pending"}, ageColumns...),
		Note: "Exports whose outcome this region had not heard. Some may have arrived: the network's report says how much.",
	}.with(rows)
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
	return table{
		File: "large-payments", Title: "Large payments", Note: note + " Names on other islands are unknown here.", Count: len(r.Payments),
		Columns: []string{"time", "amount", "kind", "payer", "payer_number", "payer_name", "payee", "payee_number", "payee_name", "memo"},
		row: func(i int) []any {
			line := &r.Payments[i]
			payer, payee := r.here(line.Account), line.Counterparty
			if line.Amount > 0 {
				payer, payee = payee, payer
			}
			to := r.Charter.FormatAddress(payee)
			if line.Kind == ledger.Exported && r.loads[ledger.ExportID{Destination: payee.Region, Index: line.Index}] {
				to = r.ownPurseOn(payee.Region)
			}
			from, paid := r.local(payer), r.local(payee)
			return []any{
				r.timestamp(line.Time), size(line), line.Kind.String(), r.Charter.FormatAddress(payer), text(from.Number), text(from.Name),
				to, text(paid.Number), text(paid.Name), text(line.Memo),
			}
		},
		Plot: barPlot("The largest, in "+r.Code, points, r.number),
	}
}

func (r *Report) address(account charter.AccountID) string {
	return r.Charter.FormatAddress(r.here(account))
}

func (r *Report) regionName(id charter.RegionID) string { return r.Charter.Region(id).Name }
