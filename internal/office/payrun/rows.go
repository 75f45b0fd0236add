package payrun

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
)

func (r *Run) rowsThat(match func(payroll.Row) bool) []payroll.Row {
	return slices.DeleteFunc(slices.Clone(r.Rows), func(row payroll.Row) bool { return !match(row) })
}

func isHeld(row payroll.Row) bool { return row.State.IsHeld() }

const similarHint = "if the similar or refunded rows are owed, add --similar pay; if they were paid, add --similar skip, and pay the difference in any amount by itself; " +
	"if only some were, delete those from the file"

func (r *Run) preview(plan payroll.Plan) error {
	var p describe.Page
	if slices.ContainsFunc(r.Rows, isHeld) {
		p.Line("Nothing is paid until you answer: %s.", similarHint)
	}
	if plan.Doubt != "" {
		p.Line("%s", plan.Doubt)
	}
	if r.cannotReadProposals() {
		p.Line("Only an officer may read proposals, so a row that shows as due may be waiting for approval.")
	}
	room := r.roomAbroad()
	for _, remark := range room {
		p.Line("%s", remark)
	}
	if plan.Obstacle != nil {
		p.Line("It cannot be paid: %s.", plan.Obstacle.Detail)
	} else if plan.NeedsApproval {
		p.Line("That takes a second officer: add --propose.")
	}
	return r.clerk.Report(map[string]any{"rows": r.Rows, "due": plan.Total, "needs_approval": plan.NeedsApproval, "doubt": plan.Doubt, "new": plan.IsNew, "obstacle": plan.Obstacle, "room": room, "proposals_unread": r.cannotReadProposals()},
		"%s%s%s to pay, of %s in all.\n%s", r.list(r.Rows, len(r.Rows)), r.summary(), describe.Count(plan.Payments, "row"), r.office.Money(plan.Total), &p)
}

func (r *Run) cannotReadProposals() bool {
	region, key := r.payer.Region, r.payer.Key.Public()
	return r.payer.AccountID == charter.Treasury && !slices.Contains(region.Treasurers, key) && !slices.Contains(region.Registrars, key)
}

// roomAbroad does without the region's figures if it cannot have them, since they stop no payment.
func (r *Run) roomAbroad() []string {
	var status client.Status
	if r.payer.AccountID == charter.Treasury {
		status, _ = r.payer.Status(r.office.Patience())
	}
	return r.RoomAbroad(r.payer.Region.ID, status.Peers)
}

func (r *Run) list(rows []payroll.Row, most int) *describe.Page {
	var p describe.Page
	for _, row := range rows[:min(len(rows), most)] {
		r.show(&p, row)
	}
	if len(rows) > most {
		p.Line("  and %d more, up to line %d, which --preview shows", len(rows)-most, rows[len(rows)-1].Line)
	}
	return &p
}

func (r *Run) show(p *describe.Page, row payroll.Row) {
	p.Line("  line %d\t%s\t%s\t%15s\t%s\t%s", row.Line, row.Address, nameOn(row), r.office.Charter.Currency.Number(row.Amount), describe.OneLine(row.Memo), r.stateOf(row))
}

func (r *Run) digestOfDue() *describe.Page {
	var due []describe.Payment
	for at := range r.Rows {
		if row := &r.Rows[at]; row.State.IsDue() {
			due = append(due, describe.Payment{To: row.To(), Amount: row.Amount, Show: func(p *describe.Page) { r.show(p, *row) }})
		}
	}
	var p describe.Page
	describe.NewDescriber(r.office).Payments(&p, due, "--preview shows all")
	return &p
}

// nameOn never lets the file's name for a payee pass for the account's.
func nameOn(row payroll.Row) string {
	if row.Listed == "" || plain.Words(row.Listed) == plain.Words(row.Name) {
		return describe.OneLine(row.Name)
	}
	return fmt.Sprintf("%s (listed as %s)", describe.OneLine(row.Name), describe.OneLine(row.Listed))
}

var stateWords = map[payroll.State]string{
	payroll.Due: "due", payroll.Returned: "sent back", payroll.Paid: "paid", payroll.OnItsWay: "on its way", payroll.Waiting: "awaits approval",
	payroll.Refunded: "refunded", payroll.Sent: "sent", payroll.Similar: "similar", payroll.Skipped: "skipped",
	payroll.Closed: "is closed", payroll.NoAccount: "has never been opened",
}

func wordsFor(row payroll.Row) string {
	if row.Capped {
		return "held by its region's cap"
	}
	return stateWords[row.State]
}

func (r *Run) stateOf(row payroll.Row) string {
	words := wordsFor(row)
	if row.Frozen {
		words += " (the account is frozen)"
	}
	switch like := row.Like; {
	case like != nil:
		words += fmt.Sprintf("; earlier: %s, \"%s\", %s, %s", r.office.Money(like.Amount), describe.OneLine(like.Memo), stateWords[like.State], describe.When(like.Time))
		if like.To != "" {
			words += ", to " + like.To
		}
		if like.Run != "" {
			words += fmt.Sprintf(", in the run %q", like.Run)
		}
	case row.Refunded != 0:
		words += fmt.Sprintf(", %s; %s was given back", describe.When(row.Time), r.office.Money(row.Refunded))
	case row.Time != 0:
		words += ", " + describe.When(row.Time)
	}
	return words
}

// summary is empty if every row is due.
func (r *Run) summary() *describe.Page {
	var states []string
	rows, totals := map[string]int{}, map[string]charter.Amount{}
	for _, row := range r.Rows {
		state := wordsFor(row)
		if rows[state]++; rows[state] == 1 {
			states = append(states, state)
		}
		totals[state] += row.Amount
	}
	var p describe.Page
	for _, state := range states {
		if rows[stateWords[payroll.Due]] < len(r.Rows) {
			p.Line("%s:\t%s\t%s", state, describe.Count(rows[state], "row"), r.office.Money(totals[state]))
		}
	}
	return &p
}

// tellOfRun says whether the run is new, and how it stands to the caps abroad. It lists the rows that are left out.
func (r *Run) tellOfRun(plan payroll.Plan) {
	if latest := plan.LatestRuns(); plan.IsNew && len(latest) > 0 {
		fmt.Fprintf(r.office.Stderr, "%q is a new run. This account's latest are %q.\n", r.Name, latest)
	}
	for _, remark := range r.roomAbroad() {
		fmt.Fprintln(r.office.Stderr, remark)
	}
	if left := r.rowsThat(func(row payroll.Row) bool { return !row.State.IsDue() }); len(left) > 0 {
		fmt.Fprintf(r.office.Stderr, "This command passes over %s of %s:\n%s", describe.Count(len(left), "row"), r.File, r.list(left, describe.MostRowsShown))
	}
}

// nameUnpayable adds to a refusal the rows that caused it, which the ledger does not say.
func (r *Run) nameUnpayable(refusal *failure.Error) error {
	for _, row := range r.rowsThat(func(row payroll.Row) bool { return row.State.IsUnpayable() }) {
		refusal.Message += fmt.Sprintf("\n  %s, line %d: %s %s", r.File, row.Line, row.Address, stateWords[row.State])
	}
	return refusal
}
