package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// A waitingPart is one of the proposals into which a long payroll was divided.
type waitingPart struct {
	client.Proposal
	drafts []*order.Signed
}

// approveRun approves every proposal of one payroll that waits, oldest first. It signs only what it has shown.
func (c approveCommand) approveRun(s *session) error {
	officer, err := s.keys.Officer(approver)
	if err != nil {
		return err
	}
	parts, err := c.readRun(s, officer)
	if err != nil {
		return err
	}
	var p describe.Page
	var payments []describe.Payment
	var total charter.Amount
	for i, part := range parts {
		if err := checkNotOwn(officer, part.drafts); err != nil {
			return err
		}
		if err := checkApprovable(part.Proposal); err != nil && (i == 0 || part.Obstacle != client.NotItsTurn) {
			return err
		}
		rows, err := proposedPayments(s, officer.Region, part.Proposal)
		if err != nil {
			return err
		}
		payments = append(payments, rows...)
		total += commits(part.drafts)
	}
	p.Line("The run %q waits in %s, from number %d to %d:", c.Name, describe.Count(len(parts), "proposal"), parts[0].Number, parts[len(parts)-1].Number)
	s.describe.Payments(&p, payments, `"islandline approval show NUMBER" has all of one proposal's`)
	p.Line("That is %s, of %s in all.", describe.Count(len(payments), "payment"), s.Money(total))
	if !c.Yes && !s.confirm(fmt.Sprintf("%sApprove %s from the treasury of %s, as %s?", &p, s.Money(total), officer.Region.Name, officer.Key.Name)) {
		return failure.Newf("not approved. Nothing was paid.")
	}
	if err := approveParts(s, officer, parts); err != nil {
		return err
	}
	return s.report(fields{"proposals": len(parts), "total": total}, "Approved %s, in %s.", s.Money(total), describe.Count(len(parts), "proposal"))
}

// readRun goes by the name in the signed orders, since a title is only the proposer's word.
func (c approveCommand) readRun(s *session, officer *keyring.Actor) (parts []waitingPart, err error) {
	advance, finish := s.Progress("Reading proposals")
	defer finish()
	all, err := client.AllProposals(s.Patience(), officer.Client)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(listed client.Proposal) bool { return listed.State != client.ProposalWaiting })
	slices.SortFunc(all, func(a, b client.Proposal) int { return cmp.Compare(a.Number, b.Number) })
	var others []string
	for i, listed := range all {
		advance(uint64(i), uint64(len(all)))
		part := waitingPart{}
		if part.Proposal, err = officer.Proposal(s.Patience(), listed.Number); err != nil {
			return nil, err
		}
		if part.drafts, err = part.WaitingOrders(); err != nil {
			return nil, err
		}
		switch run := runOf(part.drafts); {
		case run == payroll.FoldName(c.Name):
			parts = append(parts, part)
		case run != "" && !slices.Contains(others, run):
			others = append(others, run)
		}
	}
	if len(parts) > 0 {
		return parts, nil
	}
	none := failure.Newf("no proposal of the run %q waits. This command changed nothing.", c.Name)
	if len(others) == 0 {
		return nil, none.Hinting(`"islandline approval list" shows what became of each`)
	}
	return nil, none.Hinting("the runs that wait are %q", others)
}

// runOf is empty unless all the drafts are of one run.
func runOf(drafts []*order.Signed) (name string) {
	for _, draft := range drafts {
		run, is := draft.Body.(order.PayRun)
		if !is || name != "" && run.Run != name {
			return ""
		}
		name = run.Run
	}
	return name
}

// approveParts reads each again just before its turn, since those before it have changed the balance.
func approveParts(s *session, officer *keyring.Actor, parts []waitingPart) error {
	advance, finish := s.Progress("Approving")
	defer finish()
	var paid charter.Amount
	for i, part := range parts {
		advance(uint64(i), uint64(len(parts)))
		err := stillApprovable(s, part.Number)
		if err == nil {
			err = countersign(s, officer, part.Proposal, part.drafts)
		}
		if err != nil && i > 0 {
			f := failure.Of(err)
			why := strings.NewReplacer("Nothing was paid, and it", "It", " This command changed nothing.", "").Replace(failure.Cause(err))
			f.Message = fmt.Sprintf("%d of the run's %s were approved, which paid %s. At the next: %s", i, describe.Count(len(parts), "proposal"), s.Money(paid), failure.Sentence(why))
			f.AfterSomeSuccess()
			return f.Hinting("to run this command again is safe, and approves the rest")
		} else if err != nil {
			return err
		}
		paid += commits(part.drafts)
	}
	return nil
}
