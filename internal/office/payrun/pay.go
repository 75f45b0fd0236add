package payrun

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// paidSoFar is what one command is known to have paid.
type paidSoFar struct {
	payments, abroad int
	total            charter.Amount
}

func (paid *paidSoFar) add(part order.PayRun, here charter.RegionID) {
	paid.payments += len(part.Rows)
	paid.total += order.Commits(part)
	for _, row := range part.Rows {
		if row.To.Region != here {
			paid.abroad++
		}
	}
}

func (paid paidSoFar) text(o *office.Office) string {
	text := fmt.Sprintf("Paid %s in %s.", o.Money(paid.total), describe.Count(paid.payments, "payment"))
	if paid.abroad > 0 {
		text += fmt.Sprintf("\nOther regions get %d of them by the next link or boat. --preview shows which have arrived, and any that come back.", paid.abroad)
	}
	return text
}

// isRetry reports whether --id names an order that has paid some of the run.
func (r *Run) isRetry(plan payroll.Plan) bool {
	id := r.Order.ID
	return id != nil && slices.ContainsFunc(plan.Orders, func(made client.RunOrder) bool { return made.ID == *id && made.Run == r.RunName() })
}

func (r *Run) reportFirstReceipt() error {
	if left := r.rowsThat(func(row payroll.Row) bool {
		return row.State == payroll.Waiting || !row.State.IsDone() && row.State != payroll.Skipped
	}); len(left) > 0 {
		return failure.Usagef("the order with that id was carried out, but these rows are not paid:\n%sThis command paid nothing.", r.list(left, describe.MostRowsShown)).
			Hinting("to go on, leave out --id, and add --resume")
	}
	receipt, err := r.payer.Order(r.office.Patience(), r.payer.AccountID, *r.Order.ID)
	if err != nil {
		return failure.Unknownf("the payroll has been paid, but its receipt could not be read: %s", failure.Cause(err))
	}
	receipt.Replayed = true
	return r.clerk.ReportApplied(receipt, r.Order, r.whole[0], "Paid the run %q.", r.Name)
}

func (r *Run) propose(plan payroll.Plan) error {
	var bodies []order.Body
	for _, part := range plan.Parts {
		bodies = append(bodies, part)
	}
	total, err := r.outbox.Propose(r.payer, filepath.Base(r.File)+" "+r.Name, bodies)
	if err != nil {
		return err
	}
	return r.clerk.ReportProposed(len(bodies), total)
}

// mostPlans bounds how often a payroll gives way to others of the same account.
const mostPlans = 8

// pay plans again if the account has paid another payroll's order first, which may have had the same rows.
func (r *Run) pay(plan payroll.Plan) error {
	err := r.send(plan)
	for plans := 1; err != nil && failure.Of(err).Code == client.CodeAlreadyRun && r.Order.ID == nil && plans < mostPlans; plans++ {
		r.outbox.ForgetRefused()
		r.Resume = r.Resume || r.paid.payments > 0
		if plan, err = r.planAgain(); err == nil {
			err = r.send(plan)
		}
	}
	if err == nil || err == failure.Status(0) || len(r.whole) == 1 {
		return err
	}
	f := failure.Of(err)
	why := strings.NewReplacer("This command paid nothing.", "", "Nothing was paid.", "").Replace(failure.Cause(err))
	f.Message = fmt.Sprintf("the payroll was cut short: %s This command is known to have made %s, of %s.",
		failure.Sentence(strings.TrimSpace(why)), describe.Count(r.paid.payments, "payment"), r.office.Money(r.paid.total))
	if r.paid.payments > 0 {
		f.AfterSomeSuccess()
	}
	return f.Hinting(outbox.ResumeHint)
}

func (r *Run) send(plan payroll.Plan) error {
	if len(r.whole) == 1 {
		return r.sendWhole(plan.Parts[0])
	}
	advance, finish := r.office.Progress("Paying")
	defer finish()
	for i, part := range plan.Parts {
		advance(uint64(i), uint64(len(plan.Parts)))
		if err := r.outbox.SendPart(r.payer, part); err != nil {
			return err
		}
		r.paid.add(part, r.payer.Region.ID)
	}
	finish()
	return r.clerk.Report(map[string]any{"payments": r.paid.payments, "total": r.paid.total, "exports": r.paid.abroad}, "%s", r.paid.text(r.office))
}

func (r *Run) sendWhole(part order.PayRun) error {
	var paid paidSoFar
	paid.add(part, r.payer.Region.ID)
	receipt, err := r.outbox.Send(r.payer, r.Order, part)
	if err == nil {
		err = r.clerk.ReportApplied(receipt, r.Order, part, "%s", paid.text(r.office))
	}
	if err == nil {
		return nil
	}
	refusal := outbox.SuggestProposing(err)
	if refusal.Code == "payee_closed" || refusal.Code == client.CodeUnknownPayee {
		if err := r.LookUp(r.office.Ctx, r.books, r.payer.Region.ID); err != nil {
			refusal.Hinting("not every row could be checked: %s", failure.Cause(err))
		}
	}
	return r.nameUnpayable(refusal)
}
