package cli

import (
	"kestrelsound.coop/islandline/charter"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

type limitCommand struct {
	Amount string       `arg:"" help:"The most that may leave the account in 24 hours, or \"none\"."`
	Order  outbox.Flags `embed:""`
}

func (c limitCommand) Run(s *session, member *keyring.Actor) error {
	daily, err := s.parseLimit(c.Amount)
	if err != nil {
		return err
	}
	return s.sendAndReport(member, c.Order, order.SetLimit{Daily: daily},
		`Asked for %s. A lower limit holds at once, and a higher one in 24 hours: "islandline balance" shows which.`, s.describe.Daily(daily))
}

type grantLimitCommand struct {
	Address string       `arg:""`
	Limit   limitCommand `embed:""`
}

func (c grantLimitCommand) Run(s *session) error {
	address, by, err := accountChange{c.Address, c.Limit.Order}.parties(s)
	if err != nil {
		return err
	}
	daily, err := s.parseLimit(c.Limit.Amount)
	if err != nil {
		return err
	}
	return s.sendAndReport(by, c.Limit.Order, order.GrantLimit{Account: address.Account, Daily: daily},
		"%s now has %s.", s.Charter.FormatAddress(address), s.describe.Daily(daily))
}

// parseLimit takes only "none" for no limit, since whoever types 0 means the opposite.
func (s *session) parseLimit(text string) (charter.Amount, error) {
	if text == "none" {
		return 0, nil
	}
	daily, err := s.ParseAmount(text)
	if err == nil && daily == 0 {
		return 0, failure.Usagef(`a limit is above zero, or "none". Nothing was changed.`)
	}
	return daily, err
}

func (s *session) describeLimit(p *describe.Page, limit *client.Limit) {
	p.Line("It has %s, of which %s is left.", s.describe.Daily(limit.Daily), s.Money(limit.Left))
	if raise := limit.Raise; raise != nil {
		p.Line("From %s it has %s.", describe.When(raise.From), s.describe.Daily(raise.Daily))
	}
}
