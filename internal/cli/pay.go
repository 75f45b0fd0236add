package cli

import (
	"kestrelsound.coop/islandline/client"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

type payCommand struct {
	To        string          `arg:"" help:"An address, or the name of a key that you hold."`
	Amount    string          `arg:"" help:"Such as 12.40."`
	Memo      string          `short:"m" help:"A note that both sides see."`
	DeliverBy outbox.Deadline `placeholder:"TIME" help:"Have another region return the payment if it arrives later, or after a period such as 48h."`
	Spend     spendFlags      `embed:""`
}

func (c payCommand) Run(s *session) error {
	payer, err := s.keys.Member()
	if err != nil {
		return err
	}
	pay := order.Pay{Memo: c.Memo}
	if pay.To, err = s.keys.ParseAddress(c.To); err != nil {
		return err
	}
	if pay.Amount, err = s.ParseAmount(c.Amount); err != nil {
		return err
	}
	if pay.DeliverBy, err = c.DeliverBy.Resolve(s.Office, payer, c.Spend.Order); err != nil {
		return err
	}
	verb := "Paid"
	if pay.To.Region != payer.Region.ID {
		verb = "Sent"
	} else if pay.DeliverBy != 0 {
		return failure.Usagef("--deliver-by is for a payment to another region").Hinting("--not-after bounds when a payment may be made")
	}
	if err := c.checkDeliverable(s, payer); err != nil {
		return err
	}
	return s.spend(payer, c.Spend, pay, "%s %s to %s.", verb, s.Money(pay.Amount), s.Charter.FormatAddress(pay.To))
}

// checkDeliverable refuses a payment that could only come back, unless it has been made and this is a retry.
func (c payCommand) checkDeliverable(s *session, payer *keyring.Actor) error {
	last := c.DeliverBy.Last()
	if last == 0 {
		return nil
	}
	now, err := payer.Time(s.Patience())
	if err != nil || last >= now.Time {
		return err
	}
	if c.Spend.Order.ID != nil {
		if _, err := payer.Order(s.Patience(), payer.AccountID, *c.Spend.Order.ID); err == nil || failure.Of(err).Code != client.CodeNotFound {
			return err
		}
	}
	return failure.Usagef("--deliver-by %s has passed, since it is %s in %s, so the payment could only come back. This command sent nothing.",
		describe.When(last), describe.When(now.Time), payer.Region.Name)
}
