package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

// describeProposal lists every payment, or if brief, a digest of many.
func describeProposal(s *session, region *charter.Region, proposal client.Proposal, brief bool) (*describe.Page, error) {
	payments, err := proposedPayments(s, region, proposal)
	if err != nil {
		return nil, err
	}
	var p describe.Page
	var total charter.Amount
	p.Line("Proposal %d, %q, by the treasurer %s, at %s:", proposal.Number, proposal.Title, proposal.By, describe.When(proposal.Made))
	for _, payment := range payments {
		if total += payment.Amount; !brief {
			payment.Show(&p)
		}
	}
	if brief {
		s.describe.Payments(&p, payments, fmt.Sprintf(`"islandline approval show %d" has all`, proposal.Number))
	}
	for _, proposed := range proposal.Orders {
		if proposed.Refusal != "" {
			p.Line("None of that was paid: %s.", proposed.Refusal)
		}
	}
	p.Line("That is %s, of %s in all.", describe.Count(len(payments), "payment"), s.Money(total))
	if proposal.State == client.ProposalUnknown {
		p.Line("The region has since been restored. If it had been approved, its payees in other regions have the money: ask them.")
	}
	return &p, nil
}

// proposedPayments takes payees and amounts from the bytes that are to be signed. Only names and states are the node's word.
func proposedPayments(s *session, region *charter.Region, proposal client.Proposal) (payments []describe.Payment, err error) {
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
		row := func(p *describe.Page, to string, amount charter.Amount, note string) {
			p.Line("  %s\t%s\t%15s\t%s\t%s %s", to, describe.OneLine(names[to]), s.Charter.Currency.Number(amount), note, proposed.State, remarks[to])
		}
		for _, payment := range order.PaymentsOf(draft.Body, region.ID) {
			payments = append(payments, describe.Payment{To: payment.To, Amount: payment.Amount, Show: func(p *describe.Page) {
				row(p, s.Charter.FormatAddress(payment.To), payment.Amount, fmt.Sprintf("%q", payment.Memo))
				if pay, is := draft.Body.(order.Pay); is && pay.DeliverBy != 0 {
					p.Line("It comes back unless it arrives by %s.", describe.When(pay.DeliverBy))
				}
			}})
		}
		switch body := draft.Body.(type) {
		case order.Refund:
			payments = append(payments, describe.Payment{Amount: body.Amount, Show: func(p *describe.Page) {
				for to := range names {
					row(p, to, body.Amount, fmt.Sprintf("a refund of line %d, %q", body.Posting, body.Memo))
				}
			}})
		case order.Standing:
			payments = append(payments, describe.Payment{To: charter.Address{Region: body.Region}, Amount: body.Cap, Show: func(p *describe.Page) {
				row(p, s.RegionName(body.Region)+"'s treasury", body.Cap, fmt.Sprintf("at most, in top-ups to %s whenever it is below %s", s.Money(body.High), s.Money(body.Low)))
			}})
		}
	}
	return payments, nil
}
