package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/books"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/order"
)

type payrollCommand struct {
	File    string          `arg:"" help:"CSV rows of address, amount and an optional memo."`
	Name    string          `name:"run" required:"" placeholder:"NAME" help:"The payroll's name, such as \"wages 2031-05\". Under one name, each row is paid once."`
	Column  string          `name:"amount-column" placeholder:"HEADING" help:"The heading of the sums to pay, if it is not \"amount\". Columns that a payroll does not use are then passed over."`
	Yes     bool            `short:"y" help:"Do not show the payments and ask."`
	Preview bool            `xor:"paid" help:"Show the state of each row, and pay nothing."`
	Resume  bool            `xor:"paid" help:"Pass over the rows that have been paid, and pay the rest."`
	Similar *payroll.Answer `enum:"pay,skip" placeholder:"pay|skip" help:"Say whether the rows that are similar to earlier payments, or were refunded, are owed (pay) or not (skip)."`
	Checked bool            `name:"checked-abroad" aliases:"checked" help:"After a restore: state that the rows for other regions were not paid before it. With a travel purse: that none was paid from an account of yours that cannot be read. With the archive away (--checked): that none was paid by hand."`
	Spend   spendFlags      `embed:""`
}

// A payrollRun is one file, and who pays it.
type payrollRun struct {
	payrollCommand
	*payroll.Payroll
	s     *session
	payer *keyring.Actor
	books books.Books
	// whole has the orders of the whole file. If there is just one, the payroll goes through the outbox, as any other order does.
	whole []order.PayRun
	paid  paidSoFar
}

// namesInAPreview leaves a member most of the names that a node will tell her.
const namesInAPreview = 25

func (c payrollCommand) Run(s *session) error {
	run, err := c.open(s)
	if err != nil {
		return err
	}
	plan, err := run.plan()
	if err != nil {
		return err
	}
	if c.Preview {
		return run.preview(plan)
	}
	if run.isRetry(plan) {
		return run.reportFirstReceipt()
	}
	if err := run.check(plan); err != nil {
		return err
	}
	run.tellOfRun(plan)
	if !c.Yes {
		if plan, err = run.confirm(plan); err != nil {
			return err
		}
	}
	if c.Spend.Propose {
		return run.propose(plan)
	}
	return run.pay(plan)
}

func (c payrollCommand) open(s *session) (*payrollRun, error) {
	if err := payroll.CheckName(c.Name); err != nil {
		return nil, failure.Usagef("%v. Nothing was paid.", err)
	}
	payer, err := s.keys.Member()
	if err != nil {
		return nil, err
	}
	if err := c.Spend.check(s, payer); err != nil {
		return nil, err
	}
	wages, err := s.tables.ReadPayroll(c.File, c.Column, c.Name)
	if err != nil {
		return nil, err
	}
	run := &payrollRun{payrollCommand: c, Payroll: wages, s: s, payer: payer, books: books.NewBooks(s.Office, s.keys, s.outbox, payer)}
	if payer.AccountID != charter.Treasury && (c.Yes || len(wages.Rows) > namesInAPreview) {
		if run.books.Asker, err = s.Connect(payer.Region.ID); err != nil {
			return nil, err
		}
	}
	if run.whole = wages.Divide(payer.Region.ID); len(run.whole) > 1 && c.Spend.Order != (outbox.Flags{}) {
		return nil, failure.Usagef("%s takes several orders, so it has no one id or deadline. Nothing was paid.", c.File).Hinting("--resume takes up a run that was cut short")
	}
	return run, nil
}

func (r *payrollRun) plan() (payroll.Plan, error) {
	s, payer, flags := r.s, r.payer, r.Spend.Order
	var unsent *order.Signed
	var twin error
	box := s.outbox.Read()
	for _, part := range r.whole {
		var err error
		if unsent, err = flags.Order(s.Charter.Network, payer, part).With(); err != nil {
			return payroll.Plan{}, failure.Usagef("%v", err)
		}
		box, err := s.outbox.WithInherited(box, payer, unsent)
		if err != nil {
			return payroll.Plan{}, err
		}
		if twin = box.CheckNoTwin(unsent); twin != nil && box.Under(unsent) == nil && !r.Preview {
			return payroll.Plan{}, twin
		}
	}
	from := payroll.Payer{Address: charter.Address{Region: payer.Region.ID, Account: payer.AccountID}, Proposes: r.Spend.Propose}
	if r.Similar != nil {
		from.Similar = *r.Similar
	}
	var plan payroll.Plan
	var err error
	defer s.Working("Comparing the rows with the ledger")()
	if from.Others, err = r.books.Others(); err == nil {
		plan, err = r.Plan(s.Ctx, r.books, from)
	}
	if _, is := errors.AsType[payroll.RunError](err); is {
		return plan, failure.Usagef("%v. This command paid nothing.", err)
	} else if err != nil {
		return plan, s.outbox.ExplainUnsent(err, unsent, twin != nil, flags.ID != nil)
	}
	return plan, nil
}

// check fails if a row may be paid twice, or if the ledger would refuse some part.
func (r *payrollRun) check(plan payroll.Plan) error {
	s := r.s
	done := r.rowsThat(func(row payroll.Row) bool { return row.State.IsDone() })
	if similar := r.rowsThat(isHeld); len(similar) > 0 {
		return r.mayBePaid(similar, done)
	}
	if len(done) > 0 && !r.Resume {
		return r.alreadyPaid(done)
	}
	if plan.Obstacle != nil && (r.Spend.Order.ID == nil || plan.Obstacle.Code == client.CodeNeedsApproval || plan.Account.Home != "") { // An id may have its answer already, but must end no proposal, and spend no purse.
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
	if plan.NeedsApproval && !r.Spend.Propose {
		f := failure.Newf("the payroll is %s, and one officer may spend only %s more today. Nothing was paid.", s.Money(plan.Total), s.Money(plan.Account.Limit.Left))
		f.Answer, f.Code, f.Exit = client.Refused, client.CodeNeedsApproval, failure.Refused
		return f.Hinting(proposeHint)
	}
	if len(plan.Parts) == 0 && r.paid.payments == 0 {
		if err := r.preview(plan); err != nil {
			return err
		}
		return exitStatus(0)
	}
	return nil
}

const newRunHint = "if they are due again in a new month or week, give --run its name"

func (r *payrollRun) alreadyPaid(done []payroll.Row) error {
	hint := newRunHint
	if len(done) < len(r.Rows) {
		hint = "--resume pays only the other rows; or " + hint
	}
	return failure.Usagef("%sThis command paid nothing.", r.listDone(done)).Hinting("%s", hint)
}

func (r *payrollRun) listDone(done []payroll.Row) string {
	verb := "paid"
	if slices.ContainsFunc(done, func(row payroll.Row) bool { return row.State == payroll.Waiting }) {
		verb = "paid or proposed"
	}
	return fmt.Sprintf("this account has already %s %d of the %s in %s:\n%s", verb, len(done), describe.Count(len(r.Rows), "row"), r.File, r.list(done, mostRowsShown))
}

func (r *payrollRun) mayBePaid(similar, done []payroll.Row) error {
	found := fmt.Sprintf("this account may already have paid %d of the %s in %s", len(similar), describe.Count(len(r.Rows), "row"), r.File)
	hint := similarHint + "; or " + newRunHint
	if len(done) > 0 {
		found = fmt.Sprintf("%sIt may have paid %d more", r.listDone(done), len(similar))
	}
	if len(done) > 0 && !r.Resume {
		hint = "--resume passes over the paid rows; " + hint
	}
	return failure.Usagef("%s:\n%sThis command paid nothing.", found, r.list(similar, mostRowsShown)).Hinting("%s", hint)
}

// confirm returns the plan as it stands after the answer, since another clerk may have paid while the question stood.
func (r *payrollRun) confirm(shown payroll.Plan) (payroll.Plan, error) {
	s, verb := r.s, "Make"
	if r.Spend.Propose {
		verb = "Propose"
	}
	question := fmt.Sprintf("%s%s%s %s from %s, of %s in all?", r.digestOfDue(), r.summary(), verb, describe.Count(shown.Payments, "payment"), s.keys.AddressOf(r.payer), s.Money(shown.Total))
	if !s.confirm(question) {
		return shown, failure.Newf("the payroll was not confirmed. Nothing was paid.").Hinting("a script can add --yes")
	}
	return r.planAgain()
}

// planAgain fails if it would pay a row that the last plan did not, or if --similar would answer for a payment that the person has not seen.
func (r *payrollRun) planAgain() (payroll.Plan, error) {
	shown := slices.Clone(r.Rows)
	plan, err := r.plan()
	if err != nil {
		return plan, err
	}
	for at, row := range r.Rows {
		switch was := shown[at]; {
		case row.Like != nil && (was.Like == nil || *row.Like != *was.Like):
			return plan, failure.Newf("a payment similar to line %d has just been made. This command paid nothing.", row.Line).Hinting("run it again")
		case row.State.IsDue() && !was.State.IsDue():
			return plan, failure.Newf("line %d has just come back or been declined. This command paid nothing.", row.Line).Hinting("run it again")
		}
	}
	return plan, r.check(plan)
}
