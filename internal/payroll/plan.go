package payroll

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A Payer is the account that a payroll is paid from.
type Payer struct {
	Address charter.Address
	// Secret salts the orders' ids, so runs share their ids only if they share it. A treasury has none, and takes its region's.
	Secret []byte
	// Retried is the id of an order that is being sent again. The rows that it paid count as due.
	Retried *order.ID
	// Similar is what the person has said, if anything.
	Similar Answer
}

// A Plan says how to pay the rows that are due.
type Plan struct {
	Parts    []Part // none while a row is [Similar]
	Payments int
	Total    charter.Amount
	Account  client.Account
	// NeedsApproval is set if the total is more than one officer may still spend from a treasury.
	NeedsApproval bool
	// Doubt, if there is one, is why some rows that seem due may have been paid. Only a person can settle it.
	Doubt string
	// Obstacle, if there is one, is why the ledger would refuse some part.
	Obstacle *client.Problem
}

// Plan gives each row its state. It asks the ledger, so it does not matter who paid, from which machine, or from which file.
//
// The ids are found before the history is read. An order that is decided in between then either holds its id, or shows in the history.
func (p *Payroll) Plan(ctx context.Context, books Books, from Payer) (plan Plan, err error) {
	// Two treasurers' orders under one id are one only if they are alike, so they must not follow how each has sorted the file.
	sharesIDs := from.Address.Account == charter.Treasury && (from.Retried == nil || from.Retried.IsPayroll())
	parts := p.divide(from.Address.Region, !sharesIDs)
	if err := p.name(ctx, books, from, parts); err != nil {
		return plan, err
	}
	earlier, err := p.readPast(ctx, books, from)
	if err != nil {
		return plan, err
	}
	p.judge(earlier, from.Similar)
	if len(earlier.retried) > 0 {
		for at := range p.Rows {
			if row := &p.Rows[at]; earlier.retried[sameRow(row.payment())] || !row.State.IsDone() && row.State != Skipped {
				row.State, row.Time, row.Like = Due, 0, nil
			}
		}
		return p.planDue(parts, from.Address.Region), nil
	}
	if err := p.LookUp(ctx, books, from.Address.Region); err != nil {
		return plan, err
	}
	plan = p.planDue(parts, from.Address.Region)
	if slices.ContainsFunc(p.Rows, func(row Row) bool { return row.State == Similar }) {
		plan.Parts = nil
	}
	if plan.Account, err = books.Account(ctx); err != nil {
		return plan, err
	}
	plan.Doubt = p.doubt(from.Address.Region, earlier)
	if earlier.lacksAPurse && plan.Payments > 0 {
		plan.Doubt = strings.TrimSpace(hiddenPurseDoubt + plan.Doubt)
	}
	overLimit := plan.Account.Limit != nil && plan.Total > plan.Account.Limit.Left
	plan.NeedsApproval = overLimit && from.Address.Account == charter.Treasury
	plan.Obstacle = p.obstacle(plan, overLimit && !plan.NeedsApproval)
	return plan, nil
}

// planDue keeps of each part the rows that are due.
func (p *Payroll) planDue(parts []Part, here charter.RegionID) (plan Plan) {
	for _, whole := range parts {
		if due := slices.DeleteFunc(whole.Rows, func(at int) bool { return !p.Rows[at].State.IsDue() }); len(due) > 0 {
			part := p.partOf(due, here)
			part.ID = whole.ID
			plan.Parts = append(plan.Parts, part)
			plan.Payments += len(due)
			plan.Total += order.Commits(part.Body)
		}
	}
	return plan
}

const hiddenPurseDoubt = "This purse has replaced one that only an older key may read. If this payroll was run from that, " +
	"its rows may have been paid, though they show as due. Run it with such a key, or ask the payees. "

// doubtAfterRestore is a little under a month, so that a monthly payroll is in doubt only once.
const doubtAfterRestore = 25 * 24 * time.Hour

// doubt is for rows abroad. A restore undoes a local payment that it forgets, but another region keeps what it was sent,
// and the correction that charges the payer names no payee. Nothing dates a restore but the exports that follow it.
func (p *Payroll) doubt(here charter.RegionID, earlier *past) string {
	restored := p.network.RestoredGeneration(here)
	showsLongAgo := func(export client.ExportID) bool {
		return certificate.HomeGenerationAt(p.network, here, export.Destination, export.Index) >= restored
	}
	isDueAbroad := func(row Row) bool { return row.State.IsDue() && row.to.Region != here }
	if restored == 0 || !slices.ContainsFunc(p.Rows, isDueAbroad) || earlier.oldExport != nil && showsLongAgo(*earlier.oldExport) {
		return ""
	}
	return p.network.RegionName(here) + " has been restored from a backup. If this payroll was run before that, its rows for other islands " +
		"may have been paid, though they show as due. Ask their payees, and delete those that were."
}

// LookUp names the local payees, and marks the rows that are due and cannot be paid.
func (p *Payroll) LookUp(ctx context.Context, books Books, here charter.RegionID) error {
	var accounts []charter.AccountID
	for _, row := range p.Rows {
		if row.to.Region == here {
			accounts = append(accounts, row.to.Account)
		}
	}
	slices.Sort(accounts)
	accounts = slices.Compact(accounts)
	payees, err := books.Payees(ctx, accounts)
	if err != nil {
		return err
	}
	for at := range p.Rows {
		row := &p.Rows[at]
		i, found := slices.BinarySearch(accounts, row.to.Account)
		if !found || row.to.Region != here {
			continue
		}
		row.Name = payees[i].Name
		if row.State.IsDue() && payees[i].State == "" {
			row.State = NoAccount
		} else if row.State.IsDue() && payees[i].State == "closed" {
			row.State = Closed
		}
	}
	return nil
}

func (p *Payroll) obstacle(plan Plan, overLimit bool) *client.Problem {
	money := p.network.Currency.Format
	refusal := func(code ledger.Refusal, format string, args ...any) *client.Problem {
		return client.NewProblem(client.Code(code.Code()), fmt.Sprintf(format, args...))
	}
	switch {
	case slices.ContainsFunc(p.Rows, func(row Row) bool { return row.State == Closed }):
		return refusal(ledger.PayeeClosed, "a payee's account is closed")
	case slices.ContainsFunc(p.Rows, func(row Row) bool { return row.State == NoAccount }):
		return refusal(ledger.UnknownPayee, "a payee's account has never been opened")
	case plan.Account.Fenced:
		return client.NewProblem(client.CodeFenced, "the region was restored from a backup or was long off, and takes no payments yet")
	case plan.Total > plan.Account.Balance:
		return refusal(ledger.InsufficientFunds, "the balance is %s and the payroll is %s", money(plan.Account.Balance), money(plan.Total))
	case overLimit:
		return refusal(ledger.OverDailyLimit, "the daily limit has %s left and the payroll is %s", money(plan.Account.Limit.Left), money(plan.Total))
	}
	return nil
}
