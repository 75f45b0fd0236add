package cli

import (
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type receiptCommand struct {
	ID order.ID `arg:"" help:"The order's id."`
}

func (receiptCommand) Help() string {
	return "It exits 0 only if the order was applied: 3 if it was refused, and 5 if it has not been decided."
}

func (c receiptCommand) Run(s *session, member *actor) error {
	receipt, err := member.Order(s.patience(), member.account, c.ID)
	switch {
	case client.CodeOf(err) == client.CodeNotFound:
		forgotten := ""
		if member.region.Generation > 0 {
			forgotten = ". One that was sent before a restore may also have been made and forgotten"
		}
		return unknownf("no order has been decided under that id, but one that was sent may yet be%s", forgotten).
			hinting(`only sending it again settles it: run "islandline resend", or the same command with --id %s`, c.ID)
	case err != nil:
		return err
	case receipt.Refusal != "":
		s.report(receipt, "Refused at %s: %s.", when(receipt.Time), receipt.Refusal)
		return exitStatus(exitRefused)
	case receipt.Export != nil:
		return s.report(receipt, "Applied at %s, as export %s.", when(receipt.Time), receipt.Export)
	}
	return s.report(receipt, "Applied at %s.", when(receipt.Time))
}
