package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/order"
)

type payrollCommand struct {
	File    string          `arg:"" help:"CSV rows of address, amount and an optional memo."`
	Period  string          `placeholder:"TEXT" help:"Add this to every memo, such as 2031-05, so that one file can be paid once in each period."`
	Yes     bool            `short:"y" help:"Do not show the payments and ask."`
	Preview bool            `xor:"paid" help:"Show the state of each row, and pay nothing."`
	Resume  bool            `xor:"paid" help:"Pass over the rows that have been paid, and pay the rest."`
	Similar *payroll.Answer `enum:"pay,skip" placeholder:"pay|skip" xor:"similar" help:"Say whether the rows that are similar to earlier payments are new (pay), or have been paid (skip)."`
	Checked bool            `name:"checked-abroad" help:"After a restore: state that the rows for other regions were not paid before it. From a new purse: that none was paid from one that this key cannot read."`
	// Again saves reading the account's history, one request for each 1,000 lines. It is off since a file that is
	// run twice would be paid twice. Use it only when that is meant. See journal/files-that-people-save.md.
	Again bool       `xor:"paid,similar" help:"Pay even the rows that this account has paid before, or seems to have."`
	Spend spendFlags `embed:""`
}

// A payrollRun is one file, and who pays it.
type payrollRun struct {
	payrollCommand
	*payroll.Payroll
	s     *session
	payer *actor
	books payersBooks
	// whole is the order that pays the whole file, if one can. It goes through the outbox, as any other order does.
	whole order.Body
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
	if err := run.check(plan); err != nil {
		return err
	}
	run.tellRepeats()
	if !c.Yes {
		if plan, err = run.confirm(plan); err != nil {
			return err
		}
	}
	switch {
	case c.Spend.Propose:
		return s.propose(run.payer, strings.TrimSpace(filepath.Base(c.File)+" "+c.Period), plan.Parts)
	case run.whole == nil:
		return run.payInParts(plan)
	}
	return run.payAtOnce(plan)
}

func (c payrollCommand) open(s *session) (*payrollRun, error) {
	payer, err := s.member()
	if err != nil {
		return nil, err
	}
	if err := c.Spend.check(s, payer); err != nil {
		return nil, err
	}
	wages, err := s.readPayroll(c.File, c.Period)
	if err != nil {
		return nil, err
	}
	run := &payrollRun{payrollCommand: c, Payroll: wages, s: s, payer: payer, books: payersBooks{s, payer, payer.Client}}
	if payer.account != charter.Treasury && (c.Yes || len(wages.Rows) > namesInAPreview) {
		if run.books.asker, err = s.connect(payer.region.ID); err != nil {
			return nil, err
		}
	}
	switch parts := wages.Divide(payer.region.ID); {
	case len(parts) == 1:
		run.whole = parts[0].Body
	case c.Again:
		return nil, usagef("%s takes several orders, and with --again a run that was cut short could not be resumed. Nothing was paid.", c.File).
			hinting(`to pay it a second time, name that with --period, such as --period "second half"`)
	case c.Spend.Order != orderFlags{}:
		return nil, usagef("%s takes several orders, so it has no one id or deadline. Nothing was paid.", c.File).hinting("--resume takes up a run that was cut short")
	}
	return run, nil
}

func (s *session) readPayroll(path, period string) (*payroll.Payroll, error) {
	content, err := readTableFile(path)
	if err != nil {
		return nil, err
	}
	wages, err := payroll.Read(content, period, s.charter, s.parseAddress)
	if err != nil {
		return nil, usagef("%s, %s Nothing was paid.", path, sentence(strings.ReplaceAll(err.Error(), "\n", "\n  ")))
	}
	s.tellTitles(path, wages.Titles)
	return wages, nil
}

func (r *payrollRun) plan() (payroll.Plan, error) {
	s, payer, flags := r.s, r.payer, r.Spend.Order
	parts := r.Divide(payer.region.ID)
	if r.Again {
		parts[0].ID = order.NewID()
		return payroll.Plan{Parts: parts, Payments: len(r.Rows), Total: r.Total}, nil
	}
	var unsent *order.Signed
	var twin error
	box := s.readOutbox()
	for _, part := range parts {
		var err error
		if unsent, err = flags.order(s, payer, part.Body).With(); err != nil {
			return payroll.Plan{}, usagef("%v", err)
		}
		box, err := s.withInherited(box, payer, unsent)
		if err != nil {
			return payroll.Plan{}, err
		}
		if twin = box.checkNoTwin(unsent); twin != nil && box.under(unsent) == nil && !r.Preview {
			return payroll.Plan{}, twin
		}
	}
	from := payroll.Payer{Address: charter.Address{Region: payer.region.ID, Account: payer.account}, Retried: flags.ID}
	if r.Similar != nil {
		from.Similar = *r.Similar
	}
	if payer.account != charter.Treasury { // Treasurers and the console must all arrive at the same ids.
		secret := payer.key.Secret.Sign([]byte("islandline payroll id v2\n"))
		from.Secret = secret[:]
	}
	plan, err := r.Plan(s.ctx, r.books, from)
	if err != nil {
		return plan, s.explainUnsent(err, unsent, twin != nil, flags.ID != nil)
	}
	return plan, nil
}

// check fails if a row may be paid twice, or if the ledger would refuse some part.
func (r *payrollRun) check(plan payroll.Plan) error {
	s := r.s
	done := r.rowsThat(func(row payroll.Row) bool { return row.State.IsDone() })
	if similar := r.rowsThat(isSimilar); len(similar) > 0 {
		return r.mayBePaid(similar, done)
	}
	if len(done) > 0 && !r.Resume {
		return r.alreadyPaid(done)
	}
	if plan.Obstacle != nil && r.Spend.Order.ID == nil { // An id may have its answer already.
		return r.nameUnpayable(&failure{
			Message: fmt.Sprintf("payment refused: %s. Nothing was paid.", plan.Obstacle.Detail),
			Answer:  plan.Obstacle.Answer, Code: plan.Obstacle.Code, exit: exits[plan.Obstacle.Answer],
		})
	}
	if plan.Doubt != "" && !r.Checked {
		return usagef("%s This run paid nothing.", plan.Doubt).hinting("then, or if the payroll is new, add --checked-abroad")
	}
	if plan.NeedsApproval && !r.Spend.Propose {
		f := failf("the payroll is %s, and one officer may spend only %s more today. Nothing was paid.", s.money(plan.Total), s.money(plan.Account.Limit.Left))
		f.Answer, f.Code, f.exit = client.Refused, client.CodeNeedsApproval, exitRefused
		return f.hinting(proposeHint)
	}
	if len(plan.Parts) == 0 {
		if err := r.preview(plan); err != nil {
			return err
		}
		return exitStatus(0)
	}
	return nil
}

const periodHint = "if they are due again in a new month or week, name it with --period"

func (r *payrollRun) alreadyPaid(done []payroll.Row) error {
	hint := periodHint
	if len(done) < len(r.Rows) {
		hint = "--resume pays only the other rows; or " + hint
	}
	if r.whole != nil {
		hint += "; or to pay them twice, add --again"
	}
	return usagef("%sThis run paid nothing.", r.listDone(done)).hinting("%s", hint)
}

func (r *payrollRun) listDone(done []payroll.Row) string {
	verb := "paid"
	if slices.ContainsFunc(done, func(row payroll.Row) bool { return row.State == payroll.Waiting }) {
		verb = "paid or proposed"
	}
	return fmt.Sprintf("this account has already %s %d of the %s in %s:\n%s", verb, len(done), count(len(r.Rows), "row"), r.File, r.list(done, mostRowsShown))
}

func (r *payrollRun) mayBePaid(similar, done []payroll.Row) error {
	found := fmt.Sprintf("this account may already have paid %d of the %s in %s", len(similar), count(len(r.Rows), "row"), r.File)
	hint := similarHint + "; or " + periodHint
	if len(done) > 0 {
		found = fmt.Sprintf("%sIt may have paid %d more", r.listDone(done), len(similar))
	}
	if len(done) > 0 && !r.Resume {
		hint = "--resume passes over the paid rows; " + hint
	}
	return usagef("%s:\n%sThis run paid nothing.", found, r.list(similar, mostRowsShown)).hinting("%s", hint)
}

// confirm returns the plan as it stands after the answer, since another clerk may have paid while the question stood.
func (r *payrollRun) confirm(shown payroll.Plan) (payroll.Plan, error) {
	s, verb := r.s, "Make"
	if r.Spend.Propose {
		verb = "Propose"
	}
	due := r.rowsThat(func(row payroll.Row) bool { return row.State.IsDue() })
	question := fmt.Sprintf("%s%s%s %s from %s, of %s in all?", r.list(due, len(due)), r.summary(), verb, count(shown.Payments, "payment"), s.addressOf(r.payer), s.money(shown.Total))
	if !s.confirm(question) {
		return shown, failf("the payroll was not confirmed. Nothing was paid.").hinting("a script can add --yes")
	}
	rows := slices.Clone(r.Rows)
	plan, err := r.plan()
	if err != nil {
		return plan, err
	}
	if r.hasNewLikeness(rows) {
		return plan, failf("a similar payment was made while the question stood. This run paid nothing.").hinting("run it again")
	}
	if plan.Payments > shown.Payments || plan.Total > shown.Total {
		return plan, failf("more rows are due than were shown, since some have come back or been declined. Nothing was paid.").hinting("run it again")
	}
	return plan, r.check(plan)
}

// hasNewLikeness reports whether --similar would answer for a payment that the person was not shown.
func (r *payrollRun) hasNewLikeness(shown []payroll.Row) bool {
	seen := map[int]payroll.SimilarPayment{}
	for _, row := range shown {
		if row.Like != nil {
			seen[row.Line] = *row.Like
		}
	}
	return slices.ContainsFunc(r.Rows, func(row payroll.Row) bool { return row.Like != nil && *row.Like != seen[row.Line] })
}

func (r *payrollRun) payAtOnce(plan payroll.Plan) error {
	flags, part := r.Spend.Order, plan.Parts[0]
	if flags.ID == nil {
		flags.unused = part.ID
	}
	err := r.s.sendAndReport(r.payer, flags, part.Body, "Paid %s in %s.", r.s.money(plan.Total), count(plan.Payments, "payment"))
	if err == nil {
		return nil
	}
	refusal := suggestProposing(err)
	if refusal.Code == "payee_closed" || refusal.Code == client.CodeUnknownPayee {
		if err := r.LookUp(r.s.ctx, r.books, r.payer.region.ID); err != nil {
			refusal.hinting("not every row could be checked: %s", cause(err))
		}
	}
	return r.nameUnpayable(refusal)
}

// payInParts stops after the first batch that has a failure, so that a fault which is common to all is not met a thousand times.
func (r *payrollRun) payInParts(plan payroll.Plan) error {
	s := r.s
	var paid, abroad int
	var total charter.Amount
	for parts := range slices.Chunk(plan.Parts, ordersAtOnce) {
		orders, err := s.signParts(r.payer, parts, false)
		var results []client.Result
		if err == nil {
			results = s.submitAll(r.payer, orders)
		}
		for i, result := range results {
			if result.Err != nil {
				err = worse(err, result.Err)
				continue
			}
			paid += len(parts[i].Rows)
			total += order.Commits(parts[i].Body)
			if result.Receipt.Export != nil {
				abroad++
			}
		}
		if err != nil {
			f, why := failureOf(err), cause(err)
			if f.Code == client.CodeIDConflict {
				why = "another run of the same file got there first"
			}
			f.Message = fmt.Sprintf("the payroll was cut short: %s This run is known to have paid %d of its %s, of %s.", sentence(why), paid, count(plan.Payments, "payment"), s.money(total))
			return f.hinting("--preview shows the state of each row, and --resume pays the rest. Neither pays a row twice")
		}
	}
	var p page
	p.line("Paid %s in %s.", s.money(total), count(paid, "payment"))
	if abroad > 0 {
		p.line("Other regions get %d of them by the next link or boat. --preview shows which have arrived, and any that come back.", abroad)
	}
	return s.report(fields{"payments": paid, "total": total, "exports": abroad}, "%s", &p)
}
