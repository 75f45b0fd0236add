package collect

import (
	"cmp"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/sheet/collection"
)

// mostRowsShown keeps a summary on one screen.
const mostRowsShown = 20

// Listing has a line for every row.
func (r *Run) Listing() string {
	var p describe.Page
	for _, row := range r.Rows {
		p.Line("%s", r.describeRow(row))
	}
	return p.String()
}

func (r *Run) describeRow(row collection.Row) string {
	state := strings.ReplaceAll(string(row.State), "_", " ")
	if row.Detail != "" {
		state += ": " + row.Detail
	}
	return fmt.Sprintf("line %d  %s  %s  %s", row.Line, strings.TrimSpace(row.From+" "+describe.OneLine(row.Name)), r.Outbox.Money(row.Amount), state)
}

// Troubles lists the first few rows that something stands against.
func (r *Run) Troubles() string {
	var p describe.Page
	var count int
	for _, row := range r.Rows {
		if row.Detail == "" {
			continue
		}
		if count++; count <= mostRowsShown {
			p.Line("%s", r.describeRow(row))
		}
	}
	if count > mostRowsShown {
		p.Line("And %d more, which --preview lists.", count-mostRowsShown)
	}
	return p.String()
}

// Sum words a tally.
func (r *Run) Sum(t collection.Tally) string {
	return fmt.Sprintf("%s in %s", r.Outbox.Money(t.Sum), describe.Count(t.Rows, "row"))
}

// Summary says how the whole file stands.
func (r *Run) Summary() string {
	due, collected, barred := r.Tallies()
	text := fmt.Sprintf("For %s %s, collected: %s. Still due: %s.", r.Name, r.Period, r.Sum(collected), r.Sum(due))
	if barred.Rows > 0 {
		text += fmt.Sprintf(" Not allowed by a mandate: %s.", r.Sum(barred))
	}
	return text
}

// DescribeMandate tells its terms and what it has taken. The party is the other one.
func DescribeMandate(p *describe.Page, o *office.Office, party string, m client.Mandate) {
	terms := fmt.Sprintf("up to %s a %s, since %s", o.Money(m.Cap), m.Every, describe.When(m.Given))
	if m.Ended {
		terms = "ended"
	}
	p.Line("%s, for %s: %s. It has taken %s.", party, m.Name, terms, o.Money(m.Total))
	for _, taken := range m.Taken {
		p.Line("  %s  %s, on %s", taken.Period, o.Money(taken.Amount), describe.When(taken.Time))
	}
	if missed := m.Missed; missed != nil {
		p.Line("  %s  %s was not taken: %s", missed.Period, o.Money(missed.Amount), cmp.Or(collection.WhyMissed(missed), string(missed.Refusal)))
	}
}
