package payrun

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
)

// check fails if a row may be paid twice, or if the ledger would refuse some part.
func (r *Run) check(plan payroll.Plan) error {
	done := r.rowsThat(func(row payroll.Row) bool { return row.State.IsDone() })
	if similar := r.rowsThat(isHeld); len(similar) > 0 {
		return r.mayBePaid(similar, done)
	}
	if len(done) > 0 && !r.Resume {
		return r.alreadyPaid(done)
	}
	if plan.Obstacle != nil && (r.Order.ID == nil || plan.Obstacle.Code == client.CodeNeedsApproval || plan.Account.Home != "") { // An id may have its answer already, but must end no proposal, and spend no purse.
		return r.nameUnpayable(&failure.Error{
			Message: fmt.Sprintf("payment refused: %s. Nothing was paid.", plan.Obstacle.Detail),
			Answer:  plan.Obstacle.Answer, Code: plan.Obstacle.Code, Exit: failure.Exits[plan.Obstacle.Answer],
		})
	}
	if plan.Doubt != "" && !r.Checked {
		flag := "--checked-abroad"
		if strings.Contains(plan.Doubt, "archive") {
			flag = "--checked"
		}
		return failure.Usagef("%s This command paid nothing.", plan.Doubt).Hinting("then, or if the payroll is new, add %s", flag)
	}
	if plan.NeedsApproval && !r.Propose {
		f := failure.Newf("the payroll is %s, and one officer may spend only %s more today. Nothing was paid.", r.office.Money(plan.Total), r.office.Money(plan.Account.Limit.Left))
		f.Answer, f.Code, f.Exit = client.Refused, client.CodeNeedsApproval, failure.Refused
		return f.Hinting(outbox.ProposeHint)
	}
	if len(plan.Parts) == 0 && r.paid.payments == 0 {
		if err := r.preview(plan); err != nil {
			return err
		}
		return failure.Status(0)
	}
	return nil
}

const newRunHint = "if they are due again in a new month or week, give --run its name"

func (r *Run) alreadyPaid(done []payroll.Row) error {
	hint := newRunHint
	if len(done) < len(r.Rows) {
		hint = "--resume pays only the other rows; or " + hint
	}
	return failure.Usagef("%sThis command paid nothing.", r.listDone(done)).Hinting("%s", hint)
}

func (r *Run) listDone(done []payroll.Row) string {
	verb := "paid"
	if slices.ContainsFunc(done, func(row payroll.Row) bool { return row.State == payroll.Waiting }) {
		verb = "paid or proposed"
	}
	return fmt.Sprintf("this account has already %s %d of the %s in %s:\n%s", verb, len(done), describe.Count(len(r.Rows), "row"), r.File, r.list(done, describe.MostRowsShown))
}

func (r *Run) mayBePaid(similar, done []payroll.Row) error {
	found := fmt.Sprintf("this account may already have paid %d of the %s in %s", len(similar), describe.Count(len(r.Rows), "row"), r.File)
	hint := similarHint + "; or " + newRunHint
	if len(done) > 0 {
		found = fmt.Sprintf("%sIt may have paid %d more", r.listDone(done), len(similar))
	}
	if len(done) > 0 && !r.Resume {
		hint = "--resume passes over the paid rows; " + hint
	}
	return failure.Usagef("%s:\n%sThis command paid nothing.", found, r.list(similar, describe.MostRowsShown)).Hinting("%s", hint)
}
