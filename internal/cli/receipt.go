package cli

import "kestrelsound.coop/islandline/order"

type receiptCommand struct {
	ID order.ID `arg:"" help:"The order's id."`
}

func (c receiptCommand) Run(s *session) error {
	member, err := s.member()
	if err != nil {
		return err
	}
	receipt, err := member.Order(s.patience(), member.account, c.ID)
	switch {
	case err != nil:
		return err
	case receipt.Refusal != "":
		return s.report(receipt, "Refused at %s: %s.", when(receipt.Time), receipt.Refusal)
	case receipt.Export != nil:
		return s.report(receipt, "Applied at %s, as export %s.", when(receipt.Time), receipt.Export)
	}
	return s.report(receipt, "Applied at %s.", when(receipt.Time))
}
