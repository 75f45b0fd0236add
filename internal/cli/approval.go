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
	Approve approveCommand       `cmd:"" help:"Add your signature to one, which pays it."`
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
		return s.report([]client.Proposal{}, "Nothing has been proposed in the last seven days.")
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
	text, err := s.describeProposal(officer.Region, proposal)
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

// describeProposal takes payees and amounts from the bytes that are to be signed. Only names and states are the node's word.
func (s *session) describeProposal(region *charter.Region, proposal client.Proposal) (*describe.Page, error) {
	var p describe.Page
	var payments int
	var total charter.Amount
	p.Line("Proposal %d, %q, by the treasurer %s, at %s:", proposal.Number, proposal.Title, proposal.By, describe.When(proposal.Made))
	for _, proposed := range proposal.Orders {
		draft, err := order.Parse(proposed.Order)
		if err != nil {
			return nil, err
		}
		if draft.CheckFor(s.Charter.Network, region.ID) != nil || draft.Account != charter.Treasury || !draft.ID.IsDraft() || order.Commits(draft.Body) == 0 {
			return nil, failure.Newf("the proposal holds an order that is no spending of this treasury's. Tell the trustees")
		}
		names, remarks := map[string]string{}, map[string]string{}
		for _, payment := range proposed.Payments {
			if names[payment.To] = payment.Name; payment.Closed {
				remarks[payment.To] = "its account is closed"
			}
		}
		row := func(to string, amount charter.Amount, note string) {
			payments++
			p.Line("  %s\t%s\t%15s\t%s\t%s %s", to, describe.OneLine(names[to]), s.Charter.Currency.Number(amount), note, proposed.State, remarks[to])
		}
		for _, payment := range order.PaymentsOf(draft.Body, region.ID) {
			row(s.Charter.FormatAddress(payment.To), payment.Amount, fmt.Sprintf("%q", payment.Memo))
		}
		switch body := draft.Body.(type) {
		case order.Pay:
			if body.DeliverBy != 0 {
				p.Line("It comes back unless it arrives by %s.", describe.When(body.DeliverBy))
			}
		case order.Refund:
			for to := range names {
				row(to, body.Amount, fmt.Sprintf("a refund of line %d, %q", body.Posting, body.Memo))
			}
		case order.Standing:
			row(s.RegionName(body.Region)+"'s treasury", body.Cap, fmt.Sprintf("at most, in top-ups to %s whenever it is below %s", s.Money(body.High), s.Money(body.Low)))
		}
		if proposed.Refusal != "" {
			p.Line("None of that was paid: %s.", proposed.Refusal)
		}
		total += order.Commits(draft.Body)
	}
	p.Line("That is %s, of %s in all.", describe.Count(payments, "payment"), s.Money(total))
	if proposal.State == client.ProposalUnknown {
		p.Line("The region has since been restored. If it had been approved, its payees in other regions have the money: ask them.")
	}
	return &p, nil
}

type approveCommand struct {
	Which showProposalCommand `embed:""`
	Yes   bool                `short:"y" help:"Do not ask."`
}

func (c approveCommand) Run(s *session) error {
	officer, proposal, drafts, err := c.Which.readWaiting(s)
	if err != nil {
		return err
	}
	if drafts[0].Signers[0].Key == officer.Key.Public() {
		return failure.Usagef("the key %s made this proposal, so another officer must approve it. Nothing was paid.", officer.Key.Name).Hinting("--as names another key")
	}
	if err := checkApprovable(proposal); err != nil {
		return err
	}
	text, err := s.describeProposal(officer.Region, proposal)
	if err != nil {
		return err
	}
	var total charter.Amount
	for _, draft := range drafts {
		total += order.Commits(draft.Body)
	}
	if !c.Yes && !s.confirm(fmt.Sprintf("%sApprove %s from the treasury of %s, as %s?", text, s.Money(total), officer.Region.Name, officer.Key.Name)) {
		return failure.Newf("not approved. Nothing was paid.")
	}
	if !c.Yes { // The question may have stood for long.
		_, now, _, err := c.Which.readWaiting(s)
		if err := cmp.Or(err, checkApprovable(now)); err != nil {
			return err
		}
	}
	for _, draft := range drafts {
		draft.Countersign(officer.Key.Secret)
	}
	if err := s.decide(officer, proposal, drafts, ""); err != nil {
		return err
	}
	return s.report(fields{"proposal": proposal.Number, "total": total}, "Approved %s.", s.Money(total))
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
		_, err = s.describeProposal(officer.Region, proposal) // It makes sure that one signature cannot pay them.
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
