package cli

import (
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type payCommand struct {
	To        string     `arg:"" help:"An address, or the name of a key that you hold."`
	Amount    string     `arg:"" help:"Such as 12.40."`
	Memo      string     `short:"m" help:"A note that both sides see."`
	DeliverBy deadline   `placeholder:"TIME" help:"Have another region return the payment if it arrives later, or after a period such as 48h."`
	Spend     spendFlags `embed:""`
}

func (c payCommand) Run(s *session) error {
	payer, err := s.member()
	if err != nil {
		return err
	}
	pay := order.Pay{Memo: c.Memo}
	if pay.To, err = s.parseAddress(c.To); err != nil {
		return err
	}
	if pay.Amount, err = s.parseAmount(c.Amount); err != nil {
		return err
	}
	if pay.DeliverBy, err = c.DeliverBy.resolve(s, payer, c.Spend.Order); err != nil {
		return err
	}
	verb := "Paid"
	if pay.To.Region != payer.region.ID {
		verb = "Sent"
	} else if pay.DeliverBy != 0 {
		return usagef("--deliver-by is for a payment to another region").hinting("--not-after bounds when a payment may be made")
	}
	if err := c.checkDeliverable(s, payer); err != nil {
		return err
	}
	return s.spend(payer, c.Spend, pay, "%s %s to %s.", verb, s.money(pay.Amount), s.charter.FormatAddress(pay.To))
}

// checkDeliverable refuses a payment that could only come back, unless it has been made and this is a retry.
func (c payCommand) checkDeliverable(s *session, payer *actor) error {
	last := c.DeliverBy.last()
	if last == 0 {
		return nil
	}
	now, err := payer.Time(s.patience())
	if err != nil || last >= now.Time {
		return err
	}
	if c.Spend.Order.ID != nil {
		if _, err := payer.Order(s.patience(), payer.account, *c.Spend.Order.ID); err == nil || failureOf(err).Code != client.CodeNotFound {
			return err
		}
	}
	return usagef("--deliver-by %s has passed, since it is %s in %s, so the payment could only come back. This command sent nothing.",
		when(last), when(now.Time), payer.region.Name)
}
