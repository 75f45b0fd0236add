package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type limitCommand struct {
	Amount string     `arg:"" help:"The most that may leave the account in 24 hours, or \"none\"."`
	Order  orderFlags `embed:""`
}

func (c limitCommand) Run(s *session, member *actor) error {
	daily, err := s.parseLimit(c.Amount)
	if err != nil {
		return err
	}
	return s.sendAndReport(member, c.Order, order.SetLimit{Daily: daily},
		`Asked for %s. A lower limit holds at once, and a higher one in 24 hours: "islandline balance" shows which.`, s.describeDaily(daily))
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
		"%s now has %s.", s.charter.FormatAddress(address), s.describeDaily(daily))
}

// parseLimit takes only "none" for no limit, since whoever types 0 means the opposite.
func (s *session) parseLimit(text string) (charter.Amount, error) {
	if text == "none" {
		return 0, nil
	}
	daily, err := s.parseAmount(text)
	if err == nil && daily == 0 {
		return 0, usagef(`a limit is above zero, or "none". Nothing was changed.`)
	}
	return daily, err
}

func (s *session) describeDaily(daily charter.Amount) string {
	if daily == 0 {
		return "no daily limit"
	}
	return "a daily limit of " + s.money(daily)
}

func (s *session) describeLimit(p *page, limit *client.Limit) {
	p.line("It has %s, of which %s is left.", s.describeDaily(limit.Daily), s.money(limit.Left))
	if raise := limit.Raise; raise != nil {
		p.line("From %s it has %s.", when(raise.From), s.describeDaily(raise.Daily))
	}
}
