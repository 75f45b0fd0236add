package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/collect"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sheet/collection"
)

type collectCommand struct {
	File    string `arg:"" help:"CSV rows of address and amount."`
	Name    string `name:"for" required:"" placeholder:"NAME" help:"What the mandates are for, such as rent."`
	Period  string `required:"" placeholder:"PERIOD" help:"The present one, in UTC: a month such as 2031-05, or 2031-05-17, 2031-W20, 2031-Q2 or 2031."`
	Column  string `name:"amount-column" placeholder:"HEADING" help:"The heading of the sums, if it is not \"amount\"."`
	Yes     bool   `short:"y" help:"Do not show a summary and ask."`
	Preview bool   `help:"Show the state of each row, and collect nothing."`
}

func (c collectCommand) Run(s *session, payee *keyring.Actor) error {
	file, err := s.tables.ReadCollection(c.File, collection.Source{
		AmountHeading: c.Column, Name: c.Name, Period: c.Period, Payee: charter.Address{Region: payee.Region.ID, Account: payee.AccountID},
	})
	if err != nil {
		return err
	}
	run := &collect.Run{File: file, Outbox: s.outbox, Payee: payee}
	if err := run.Check(); err != nil {
		return err
	}
	if c.Preview {
		return s.report(collectionReport(run), "%s%s", run.Listing(), run.Summary())
	}
	if err := c.carryOut(s, run); err != nil {
		return err
	}
	if err := s.report(collectionReport(run), "%sThis command collected %s.\n%s", run.Troubles(), run.Sum(run.Taken), run.Summary()); err != nil {
		return err
	}
	if slices.ContainsFunc(run.Rows, func(row collection.Row) bool { return !row.IsSettled() }) {
		return failure.Status(failure.Failed)
	}
	return nil
}

func (c collectCommand) carryOut(s *session, run *collect.Run) error {
	due, _, _ := run.Tallies()
	if due.Rows == 0 {
		return nil
	}
	if err := run.Obstacle(); err != nil {
		f := failure.Newf("%v. This command collected nothing.\n%s", err, run.Summary())
		f.Answer, f.Code, f.Exit = client.Refused, client.CodeWrongPeriod, failure.Refused
		return f
	}
	question := run.Troubles() + run.Summary() + "\nCollect " + run.Sum(due) + " into " + s.keys.AddressOf(run.Payee) + "?"
	if !c.Yes && !s.confirm(question) {
		return failure.Newf("the collection was not confirmed. Nothing was collected.").Hinting("a script can add --yes")
	}
	return run.Collect()
}

func collectionReport(run *collect.Run) fields {
	due, collected, barred := run.Tallies()
	return fields{"name": run.Name, "period": run.Period, "taken": run.Taken, "collected": collected, "due": due, "barred": barred, "rows": run.Rows}
}
