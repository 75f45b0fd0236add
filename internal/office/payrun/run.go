// Package payrun takes the steps of one payroll: it plans, checks, asks, and pays or proposes.
// Package payroll decides what each row's state is.
package payrun

import (
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// A Request is what the clerk asks for. Its fields are the flags of "islandline payroll".
type Request struct {
	File, Name, Column                     string
	Yes, Preview, Resume, Checked, Propose bool
	Similar                                *payroll.Answer
	Order                                  outbox.Flags
}

// A Clerk is asked and told as a run goes on.
type Clerk struct {
	Confirm func(question string) bool
	// Report tells a result, and then calls [outbox.Outbox.ForgetReported]. So do the other two.
	Report         func(value any, format string, args ...any) error
	ReportApplied  func(receipt client.Receipt, flags outbox.Flags, body order.Body, done string, args ...any) error
	ReportProposed func(proposals int, total charter.Amount) error
}

// A Run is one file, and who pays it.
type Run struct {
	Request
	*payroll.Payroll
	office *office.Office
	keys   *keyring.Keyring
	outbox *outbox.Outbox
	clerk  Clerk

	payer *keyring.Actor
	books Books
	// whole has the orders of the whole file. If there is just one, the payroll goes through the outbox, as any other order does.
	whole []order.PayRun
	paid  paidSoFar
}

// namesInAPreview leaves a member most of the names that a node will tell her.
const namesInAPreview = 25

// Open reads the file, and sends nothing.
func Open(box *outbox.Outbox, keys *keyring.Keyring, payer *keyring.Actor, request Request, clerk Clerk) (*Run, error) {
	wages, err := tables.NewTables(box.Office, keys).ReadPayroll(request.File, request.Column, request.Name)
	if err != nil {
		return nil, err
	}
	r := &Run{Request: request, Payroll: wages, office: box.Office, keys: keys, outbox: box, clerk: clerk, payer: payer, books: NewBooks(box.Office, keys, box, payer)}
	if payer.AccountID != charter.Treasury && (r.Yes || len(wages.Rows) > namesInAPreview) {
		if r.books.Asker, err = r.office.Connect(payer.Region.ID); err != nil {
			return nil, err
		}
	}
	if r.whole = wages.Divide(payer.Region.ID); len(r.whole) > 1 && r.Order != (outbox.Flags{}) {
		return nil, failure.Usagef("%s takes several orders, so it has no one id or deadline. Nothing was paid.", r.File).Hinting("--resume takes up a run that was cut short")
	}
	return r, nil
}

// CarryOut previews, proposes or pays, as was asked.
func (r *Run) CarryOut() error {
	plan, err := r.plan()
	if err != nil {
		return err
	}
	if r.Preview {
		return r.preview(plan)
	}
	if r.isRetry(plan) {
		return r.reportFirstReceipt()
	}
	if err := r.check(plan); err != nil {
		return err
	}
	r.tellOfRun(plan)
	if !r.Yes {
		if plan, err = r.confirm(plan); err != nil {
			return err
		}
	}
	if r.Propose {
		return r.propose(plan)
	}
	return r.pay(plan)
}

func (r *Run) plan() (payroll.Plan, error) {
	payer, flags := r.payer, r.Order
	var unsent *order.Signed
	var twin error
	box := r.outbox.Read()
	for _, part := range r.whole {
		var err error
		if unsent, err = flags.Order(r.office.Charter.Network, payer, part).With(); err != nil {
			return payroll.Plan{}, failure.Usagef("%v", err)
		}
		box, err := r.outbox.WithInherited(box, payer, unsent)
		if err != nil {
			return payroll.Plan{}, err
		}
		if twin = box.CheckNoTwin(unsent); twin != nil && box.Under(unsent) == nil && !r.Preview {
			return payroll.Plan{}, twin
		}
	}
	from := payroll.Payer{Address: charter.Address{Region: payer.Region.ID, Account: payer.AccountID}, Proposes: r.Propose}
	if r.Similar != nil {
		from.Similar = *r.Similar
	}
	var plan payroll.Plan
	var err error
	defer r.office.Working("Comparing the rows with the ledger")()
	if from.Others, err = r.books.Others(); err == nil {
		plan, err = r.Plan(r.office.Ctx, r.books, from)
	}
	if _, is := errors.AsType[payroll.RunError](err); is {
		return plan, failure.Usagef("%v. This command paid nothing.", err)
	} else if err != nil {
		return plan, r.outbox.ExplainUnsent(err, unsent, twin != nil, flags.ID != nil)
	}
	return plan, nil
}

// confirm returns the plan as it stands after the answer, since another clerk may have paid while the question stood.
func (r *Run) confirm(shown payroll.Plan) (payroll.Plan, error) {
	verb := "Make"
	if r.Propose {
		verb = "Propose"
	}
	question := fmt.Sprintf("%s%s%s %s from %s, of %s in all?", r.digestOfDue(), r.summary(), verb, describe.Count(shown.Payments, "payment"), r.keys.AddressOf(r.payer), r.office.Money(shown.Total))
	if !r.clerk.Confirm(question) {
		return shown, failure.Newf("the payroll was not confirmed. Nothing was paid.").Hinting("a script can add --yes")
	}
	return r.planAgain()
}

// planAgain fails if it would pay a row that the last plan did not, or if --similar would answer for a payment that the person has not seen.
func (r *Run) planAgain() (payroll.Plan, error) {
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
