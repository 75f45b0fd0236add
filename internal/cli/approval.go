package cli

import (
	"cmp"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

type approvalCommand struct {
	List    listProposalsCommand `cmd:"" help:"List the last seven days' proposals."`
	Show    showProposalCommand  `cmd:"" help:"Show one, with its payees' names."`
	Approve approveCommand       `cmd:"" help:"Add your signature to one, or to all of a payroll's, which pays it."`
	Decline declineCommand       `cmd:"" help:"Refuse one for good, or withdraw your own."`
}

var approver = keyring.Role{Name: "treasurers or registrar", Keys: func(r *charter.Region) []charter.Key { return slices.Concat(r.Treasurers, r.Registrars) }}

type listProposalsCommand struct{}

func (listProposalsCommand) Run(s *session) error {
	officer, err := s.keys.Officer(approver)
	if err != nil {
		return err
	}
	all, err := client.AllProposals(s.Patience(), officer.Client)
	if err != nil {
		return err
	}
	if len(all) == 0 {
		return s.report([]client.Proposal{}, "No treasurer has proposed anything in the last seven days.")
	}
	var p describe.Page
	p.Line("number\tmade\tby\tpayments\t%15s\tstate\ttitle", "total")
	for _, proposal := range all {
		p.Line("%d\t%s\t%.8s\t%d\t%15s\t%s\t%s", proposal.Number, describe.When(proposal.Made), proposal.By, proposal.Payments,
			s.Charter.Currency.Number(proposal.Total), proposal.State, describe.OneLine(proposal.Title))
	}
	return s.report(all, "%s", &p)
}

type showProposalCommand struct {
	Number uint64 `arg:"" help:"As the list gives it."`
}

func (c showProposalCommand) Run(s *session) error {
	officer, proposal, err := c.read(s)
	if err != nil {
		return err
	}
	text, err := describeProposal(s, officer.Region, proposal, false)
	if err != nil {
		return err
	}
	return s.report(proposal, "%s", text)
}

func (c showProposalCommand) read(s *session) (*keyring.Actor, client.Proposal, error) {
	officer, err := s.keys.Officer(approver)
	if err != nil {
		return nil, client.Proposal{}, err
	}
	proposal, err := officer.Proposal(s.Patience(), c.Number)
	return officer, proposal, err
}

// readWaiting fails unless some of the proposal still waits.
func (c showProposalCommand) readWaiting(s *session) (*keyring.Actor, client.Proposal, []*order.Signed, error) {
	officer, proposal, err := c.read(s)
	if err != nil {
		return nil, proposal, nil, err
	}
	drafts, err := proposal.WaitingOrders()
	if err == nil && len(drafts) == 0 {
		err = failure.Newf("proposal %d no longer waits: it is %s. This command changed nothing.", c.Number, proposal.State).Hinting(`"islandline approval show %d" has each payment`, c.Number)
	}
	return officer, proposal, drafts, err
}

type approveCommand struct {
	Number uint64 `arg:"" optional:"" help:"As the list gives it."`
	Name   string `name:"run" placeholder:"NAME" help:"In place of a number: every proposal of this payroll that waits."`
	Yes    bool   `short:"y" help:"Do not ask."`
}

func (c approveCommand) Run(s *session) error {
	switch {
	case (c.Number == 0) == (c.Name == ""):
		return failure.Usagef("give a proposal's number, or --run").Hinting(`"islandline approval list" shows them`)
	case c.Name != "":
		return c.approveRun(s)
	}
	officer, proposal, drafts, err := showProposalCommand{c.Number}.readWaiting(s)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkNotOwn(officer, drafts), checkApprovable(proposal)); err != nil {
		return err
	}
	text, err := describeProposal(s, officer.Region, proposal, true)
	if err != nil {
		return err
	}
	total := commits(drafts)
	if !c.Yes && !s.confirm(fmt.Sprintf("%sApprove %s from the treasury of %s, as %s?", text, s.Money(total), officer.Region.Name, officer.Key.Name)) {
		return failure.Newf("not approved. Nothing was paid.")
	}
	if !c.Yes { // The question may have stood for long.
		if err := stillApprovable(s, c.Number); err != nil {
			return err
		}
	}
	if err := countersign(s, officer, proposal, drafts); err != nil {
		return err
	}
	return s.report(fields{"proposal": proposal.Number, "total": total}, "Approved %s.", s.Money(total))
}

func commits(drafts []*order.Signed) (total charter.Amount) {
	for _, draft := range drafts {
		total += order.Commits(draft.Body)
	}
	return total
}

func checkNotOwn(officer *keyring.Actor, drafts []*order.Signed) error {
	if drafts[0].Signers[0].Key == officer.Key.Public() {
		return failure.Usagef("the key %s made this proposal, so another officer must approve it. Nothing was paid.", officer.Key.Name).Hinting("--as names another key")
	}
	return nil
}

func stillApprovable(s *session, number uint64) error {
	_, now, _, err := showProposalCommand{number}.readWaiting(s)
	return cmp.Or(err, checkApprovable(now))
}

func countersign(s *session, officer *keyring.Actor, proposal client.Proposal, drafts []*order.Signed) error {
	for _, draft := range drafts {
		draft.Countersign(officer.Key.Secret)
	}
	return s.decide(officer, proposal, drafts, "")
}

// checkApprovable keeps an approval from being sent to a refusal, which may be final.
func checkApprovable(proposal client.Proposal) error {
	if proposal.Obstacle == "" {
		return nil
	}
	f := failure.Newf("proposal %d cannot be approved now: %s. Nothing was paid, and it still waits.", proposal.Number, proposal.Obstacle)
	f.Answer, f.Exit = client.Refused, failure.Refused
	return f
}

type declineCommand struct {
	Which showProposalCommand `embed:""`
}

func (c declineCommand) Run(s *session) error {
	officer, proposal, drafts, err := c.Which.readWaiting(s)
	if err == nil {
		_, err = proposedPayments(s, officer.Region, proposal) // It makes sure that one signature cannot pay them.
	}
	if err == nil {
		err = s.decide(officer, proposal, drafts, client.CodeNeedsApproval)
	}
	if err != nil {
		return err
	}
	return s.report(fields{"proposal": proposal.Number}, "Declined %s, for good.", s.Money(proposal.Waiting))
}

// decide sends a proposal's orders, and fails unless each gets the answer that is wanted. No refusal is the empty code.
func (s *session) decide(officer *keyring.Actor, proposal client.Proposal, drafts []*order.Signed, wanted client.Code) (err error) {
	var done int
	for _, result := range s.outbox.SubmitAll(officer, drafts) {
		switch code := client.CodeOf(result.Err); {
		case code == wanted:
			done++
		case result.Err == nil:
			err = worse(err, failure.Newf("another officer approved it first"))
		case code == client.CodeNeedsApproval:
			err = worse(err, failure.Newf("it was declined first"))
		default:
			err = worse(err, result.Err)
		}
	}
	if err == nil {
		return nil
	}
	f := failure.Of(err)
	f.Message = fmt.Sprintf("only %d of the proposal's %s went as you asked: %s", done, describe.Count(len(drafts), "order"), failure.Sentence(failure.Cause(err)))
	if done > 0 {
		f.AfterSomeSuccess()
	}
	return f.Hinting(`"islandline approval show %d" has the state of each payment. To run this command again is safe`, proposal.Number)
}
