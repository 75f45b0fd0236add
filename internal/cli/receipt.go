package cli

import (
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

type receiptCommand struct {
	ID order.ID `arg:"" help:"The order's id."`
}

func (receiptCommand) Help() string {
	return "It exits 0 only if the order was applied: 3 if it was refused, and 5 if it has not been decided."
}

func (c receiptCommand) Run(s *session, member *keyring.Actor) error {
	receipt, err := member.Order(s.Patience(), member.AccountID, c.ID)
	switch {
	case client.CodeOf(err) == client.CodeNotFound:
		forgotten := ""
		if member.Region.Generation > 0 {
			forgotten = ". One that was sent before a restore may also have been made and forgotten"
		}
		return failure.Unknownf("no order has been decided under that id, but one that was sent may yet be%s", forgotten).
			Hinting(`only sending it again settles it: run "islandline resend", or the same command with --id %s`, c.ID)
	case err != nil:
		return err
	case receipt.Refusal != "":
		s.report(receipt, "Refused at %s: %s.", describe.When(receipt.Time), receipt.Refusal)
		return failure.Status(failure.Refused)
	case receipt.Export != nil:
		return s.report(receipt, "Applied at %s, as export %s.", describe.When(receipt.Time), receipt.Export)
	}
	return s.report(receipt, "Applied at %s.", describe.When(receipt.Time))
}
