package cli

import "kestrelsound.coop/islandline/order"

type payCommand struct {
	To        string     `arg:"" help:"An address, or the name of a key that you hold."`
	Amount    string     `arg:"" help:"Such as 12.40."`
	Memo      string     `short:"m" help:"A note that both sides see."`
	DeliverBy deadline   `placeholder:"TIME" help:"Have another region return the payment if it arrives later, or after a period such as 48h."`
	Order     orderFlags `embed:""`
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
	if pay.DeliverBy, err = c.DeliverBy.resolve(s, payer, c.Order); err != nil {
		return err
	}
	verb := "Paid"
	if pay.To.Region != payer.region.ID {
		verb = "Sent"
	} else if pay.DeliverBy != 0 {
		return usagef("--deliver-by is for a payment to another region").hinting("--not-after bounds when a payment may be made")
	}
	return s.sendAndReport(payer, c.Order, pay, "%s %s to %s.", verb, s.money(pay.Amount), s.charter.FormatAddress(pay.To))
}
