package cli

import (
	"cmp"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/members"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sheet/roll"
	"kestrelsound.coop/islandline/order"
)

type claimCommand struct {
	Address  string `arg:"" help:"The account, as the letter gives it."`
	Key      string `arg:"" help:"The key that is to have it: a name, a .pub file, or hexadecimal."`
	Checksum string `placeholder:"DIGITS" help:"The checksum that is shown with the key. It is needed if the key is given in hexadecimal."`
}

func (c claimCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	address, err := s.keys.ParseAddress(c.Address)
	if err != nil {
		return err
	}
	key, err := s.keys.ParsePublicKey(c.Key)
	if err := cmp.Or(err, recoverCommand{Key: c.Key, Checksum: c.Checksum}.checkTyping(key)); err != nil {
		return err
	}
	letter, err := roll.ParseSecret(address, ask(s, "The letter's secret: "))
	if err != nil {
		return failure.Usagef("%v", err)
	}
	code := roll.FormatClaim(s.Charter, address.Region, order.NewClaim(s.Charter.Network, address, key, letter))
	fmt.Fprintf(s.Stderr, "Give this to a registrar, with proof of who you are. Its check code is %s.\n", checkCodeOf(key))
	return s.report(fields{"code": code}, "%s", code)
}

// checkCodeOf is as the wallet shows it.
func checkCodeOf(key charter.Key) string {
	return fmt.Sprintf("%x %x %x %x", key[:2], key[2:4], key[4:6], key[6:8])
}

type acceptClaimCommand struct {
	Code  string `arg:"" help:"As the member's wallet shows it, or \"islandline claim\" prints it."`
	Limit string `placeholder:"AMOUNT" help:"Also set the account's daily limit, which a plain phone needs."`
	Yes   bool   `short:"y" help:"Do not ask."`
}

func (c acceptClaimCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	address, claim, err := roll.ParseClaim(s.Charter, c.Code)
	if err != nil {
		return failure.Usagef("%v", err)
	}
	limit := order.GrantLimit{Account: address.Account}
	if limit.Daily, err = s.parseLimit(cmp.Or(c.Limit, "none")); err != nil {
		return err
	}
	written := s.Charter.FormatAddress(address)
	_, by, err := accountChange{Address: written}.parties(s)
	if err != nil {
		return err
	}
	held, err := by.Registry(s.Patience(), address.Account)
	if err := cmp.Or(err, members.CheckCard(held)); err != nil {
		return err
	}
	question := fmt.Sprintf("%s is the account of %q, member %s. Have you seen proof that she is that member, besides her letter, and is her check code %s?",
		written, held.Name, describe.OneLine(held.Number), checkCodeOf(claim.Key))
	if held.Unclaimed && !c.Yes && !s.confirm(question) {
		return failure.Newf("it was not confirmed. Nothing was changed.")
	}
	if held.ClaimedBy == nil || *held.ClaimedBy != claim.Key {
		if _, err := s.outbox.Send(by, outbox.Flags{}, claim); err != nil {
			return err
		}
		s.outbox.ForgetReported()
	}
	if limit.Daily != 0 {
		if _, err := s.outbox.Send(by, outbox.Flags{}, limit); err != nil {
			return failure.Of(err).Hinting("the account is claimed. Run this again to set its limit")
		}
	}
	return s.report(fields{"address": written, "name": held.Name}, "%s, of %q, is claimed by that key.%s", written, held.Name, s.stillFrozen(address, held))
}
