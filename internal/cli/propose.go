package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

// spendFlags belong to every command that can spend from a treasury.
type spendFlags struct {
	Propose bool         `help:"For a treasury: pay nothing yet, and leave it for a second officer to approve."`
	Order   outbox.Flags `embed:""`
}

func (f spendFlags) check(s *session, by *keyring.Actor) error {
	switch {
	case !f.Propose:
		return nil
	case by.AccountID != charter.Treasury:
		return failure.Usagef("only a treasury's spending is approved by a second officer. Nothing was sent.")
	case s.Charter.TreasuryLimit == 0:
		return failure.Usagef("your charter sets no limit on a treasurer, so nothing waits for approval. Nothing was sent.").Hinting(`"islandline charter --update" fetches its amendments`)
	case f.Order != outbox.Flags{}:
		return failure.Usagef("a proposal has its own id and deadline. Nothing was sent.").Hinting("to propose the same again is safe while the first still waits")
	}
	return nil
}

// spend is sendAndReport for an order that may take two officers.
func (s *session) spend(by *keyring.Actor, flags spendFlags, body order.Body, done string, args ...any) error {
	if err := flags.check(s, by); err != nil {
		return err
	}
	if flags.Order.ID == nil {
		if err := s.outbox.CheckNotWaiting(by, flags.Order.Order(s.Charter.Network, by, body)); err != nil {
			return err
		}
	}
	if flags.Propose {
		if err := s.outbox.ProposeOne(by, body); err != nil {
			return err
		}
		return s.reportProposed(1, order.Commits(body))
	}
	if err := s.sendAndReport(by, flags.Order, body, done, args...); err != nil {
		return outbox.SuggestProposing(err)
	}
	return nil
}

func (s *session) reportProposed(made int, total charter.Amount) error {
	return s.report(fields{"proposals": made, "total": total},
		"Proposed %s, in %s. Nothing is paid until another treasurer or a registrar approves, within 7 days.\nIt waits in the console, and in \"islandline approval list\".",
		s.Money(total), describe.Count(made, "proposal"))
}

// worse keeps the first failure, unless a later one leaves doubt.
func worse(first, next error) error {
	if first == nil || next != nil && failure.Of(next).Exit == failure.Unknown {
		return next
	}
	return first
}
