package payroll

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A Payer is the account that a payroll is paid from.
type Payer struct {
	Address charter.Address
	// Similar is what the person has said, if anything.
	Similar Answer
	// Proposes is set if the orders are left for a second officer, even if they need none.
	Proposes bool
	// Others may have paid the same file.
	Others []OtherAccount
}

// A Plan says how to pay the rows that are due.
type Plan struct {
	// Parts are sent in turn, each once the last is carried out, or else each is a proposal.
	// They may have any new ids. There are none while a row is held.
	Parts    []order.PayRun
	Payments int
	Total    charter.Amount
	Account  client.Account
	// IsNew is set if the run has paid and proposed nothing.
	IsNew bool
	// Orders are the payer's latest, in any run, newest first.
	Orders []client.RunOrder
	// NeedsApproval is set if the total is more than one officer may still spend from a treasury.
	NeedsApproval bool
	// Doubt, if there is one, is why some rows that seem due may have been paid. Only a person can settle it.
	Doubt string
	// Obstacle, if there is one, is why no part should be sent.
	Obstacle *client.Problem
}

// A RunError says why a run's name cannot be used.
type RunError string

func (e RunError) Error() string { return string(e) }

// Plan gives each row its state. It asks the ledger, so it does not matter who paid, from which machine, or from which file.
// If any of the payer's runs pays meanwhile, or before the parts are sent, the ledger refuses them.
func (p *Payroll) Plan(ctx context.Context, books Books, from Payer) (plan Plan, err error) {
	here := from.Address.Region
	found, err := p.readPast(ctx, books, here)
	if err != nil {
		return plan, err
	}
	if found.Hidden {
		return plan, RunError(fmt.Sprintf("some of the run %q was paid from a purse that only an older key may read. Go on with such a key", p.run))
	}
	if found.Began != 0 && found.Now-found.Began > runLife {
		return plan, RunError(fmt.Sprintf("the name %q belongs to a run that began %d days ago, and is closed. Give this one another", p.run, (found.Now-found.Began)/day))
	}
	unread := p.readElsewhere(ctx, from.Others, found)
	p.match(found, from.Similar)
	if err := p.LookUp(ctx, books, here); err != nil {
		return plan, err
	}
	if plan.Account, err = books.Account(ctx); err != nil {
		return plan, err
	}
	due := slices.DeleteFunc(slices.Clone(p.Rows), func(row Row) bool { return !row.State.IsDue() })
	for _, row := range due {
		plan.Total += row.Amount
	}
	plan.Payments, plan.IsNew, plan.Orders = len(due), len(found.inRun) == 0, found.Orders
	plan.Doubt = p.doubt(here, found)
	if found.lacksAPurse {
		unread += hiddenPurseDoubt
	}
	if found.lacksLines {
		unread += archiveDoubt
	}
	if plan.Payments > 0 {
		plan.Doubt = strings.TrimSpace(unread + plan.Doubt)
	}
	overLimit := plan.Account.Limit != nil && plan.Total > plan.Account.Limit.Left
	plan.NeedsApproval = overLimit && from.Address.Account == charter.Treasury
	plan.Obstacle = cmp.Or(endsAProposal(due, found), p.obstacle(plan, overLimit && !plan.NeedsApproval))
	switch {
	case slices.ContainsFunc(p.Rows, func(row Row) bool { return row.State.IsHeld() }):
	case from.Proposes || plan.NeedsApproval:
		plan.Parts = p.divide(due, found, here, order.MaxProposedRows)
	default:
		plan.Parts = p.divide(due, found, here, order.MaxList)
	}
	return plan, nil
}

// LatestRuns returns the names of a few, newest first, so that a person can see whether a new name is a slip.
func (plan Plan) LatestRuns() (names []string) {
	const few = 3
	for _, made := range plan.Orders {
		if len(names) < few && !slices.Contains(names, made.Run) && !strings.HasPrefix(made.Run, singleMark) {
			names = append(names, made.Run)
		}
	}
	return names
}

// endsAProposal finds a row whose payment would change a sum that a waiting proposal states.
func endsAProposal(due []Row, found *past) *client.Problem {
	for _, row := range due {
		if found.proposed[row.to] {
			return client.NewProblem(client.CodeNeedsApproval, fmt.Sprintf("the payee of line %d has another row of this run in a proposal, which must first be approved or declined", row.Line))
		}
	}
	return nil
}

const hiddenPurseDoubt = "This purse has replaced one that only an older key may read. If this payroll was run from that, " +
	"its rows may have been paid, though they show as due. Run it with such a key, or ask the payees. "

// doubtAfterRestore is a little under a month, so that a monthly payroll is in doubt only once.
const doubtAfterRestore = 25 * day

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
		row.Name, row.Frozen = payees[i].Name, payees[i].Frozen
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
	withheld := slices.IndexFunc(p.Rows, func(row Row) bool {
		return row.State.IsDue() && slices.Contains(plan.Account.Unreconciled, p.network.RegionName(row.to.Region))
	})
	switch {
	case plan.Account.Home != "" && plan.Payments > 0: // Its ledger could not refuse what its home is paying.
		return refusal(ledger.NotForVisitors, "a travel purse pays no payroll: pay it from its home account, %s", plan.Account.Home)
	case slices.ContainsFunc(p.Rows, func(row Row) bool { return row.State == Closed }):
		return refusal(ledger.PayeeClosed, "a payee's account is closed")
	case slices.ContainsFunc(p.Rows, func(row Row) bool { return row.State == NoAccount }):
		return refusal(ledger.UnknownPayee, "a payee's account has never been opened")
	case plan.Account.Fenced:
		return client.NewProblem(client.CodeFenced, "the region was restored from a backup or was long off, and takes no payments yet")
	case withheld >= 0:
		return client.NewProblem(client.CodeUnreconciled, fmt.Sprintf("the region has lost some history, and sends no money to %s until the trustees have reconciled their trade. "+
			"Pay the file without such rows, of which line %d is one, and resume the whole of it afterwards", strings.Join(plan.Account.Unreconciled, " or "), p.Rows[withheld].Line))
	case (plan.Account.Frozen || plan.Account.State == "frozen") && plan.Payments > 0:
		return refusal(ledger.AccountFrozen, "the account is frozen")
	case plan.Total > plan.Account.Balance:
		return refusal(ledger.InsufficientFunds, "the balance is %s and the payroll is %s", money(plan.Account.Balance), money(plan.Total))
	case overLimit:
		return refusal(ledger.OverDailyLimit, "the daily limit has %s left and the payroll is %s", money(plan.Account.Limit.Left), money(plan.Total))
	}
	return nil
}
