package cli

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

// elsewhere is the argument that every allowance has.
type elsewhere struct {
	There string       `arg:"" name:"region" help:"The region that holds the allowance."`
	Order outbox.Flags `embed:""`
}

func (e elsewhere) resolve(s *session) (*keyring.Actor, charter.RegionID, error) {
	there, err := s.ParseRegion(e.There)
	if err != nil {
		return nil, 0, err
	}
	member, err := s.keys.Member()
	return member, there.ID, err
}

type purseCommand struct {
	Load loadPurseCommand `cmd:"" help:"Send money to your purse there. Spend it with --region."`
	Home sendHomeCommand  `cmd:"" help:"Bring home what is left in it."`
}

type loadPurseCommand struct {
	Where  elsewhere `embed:""`
	Amount string    `arg:""`
}

func (c loadPurseCommand) Run(s *session) error {
	member, there, err := c.Where.resolve(s)
	if err != nil {
		return err
	}
	amount, err := s.ParseAmount(c.Amount)
	if err != nil {
		return err
	}
	return s.sendAndReport(member, c.Where.Order, order.LoadPurse{Region: there, Amount: amount},
		"Sent %s to your purse in %s.", s.Money(amount), c.Where.There)
}

type sendHomeCommand struct {
	Where elsewhere `embed:""`
}

func (c sendHomeCommand) Run(s *session) error {
	member, there, err := c.Where.resolve(s)
	if err != nil {
		return err
	}
	done := "What is left in %s will come home."
	if member.Region.ID == there {
		done += " The purse asks for no more top-ups, until a standing allowance is set again."
	}
	return s.sendAndReport(member, c.Where.Order, order.SendHome{Region: there}, done, c.Where.There)
}

type standingCommand struct {
	Set setStandingCommand `cmd:"" help:"Allow top-ups, or change their terms."`
	End endStandingCommand `cmd:"" help:"Allow no more."`
}

type setStandingCommand struct {
	Where elsewhere `embed:""`
	Cap   string    `required:"" placeholder:"AMOUNT" help:"The most to grant in all."`
	Low   string    `required:"" placeholder:"AMOUNT" help:"Ask for a top-up below this."`
	High  string    `required:"" placeholder:"AMOUNT" help:"Top up to this."`

	Propose bool `help:"For a treasury: leave it for a second officer to approve. Its whole cap counts as spent."`
}

func (c setStandingCommand) Run(s *session) error {
	member, there, err := c.Where.resolve(s)
	if err != nil {
		return err
	}
	limit, badCap := s.ParseAmount(c.Cap)
	low, badLow := s.ParseAmount(c.Low)
	high, badHigh := s.ParseAmount(c.High)
	if err := errors.Join(badCap, badLow, badHigh); err != nil {
		return err
	}
	var condition string
	if member.AccountID == charter.Treasury {
		condition = " It asks only while its treasurer gives this region an allowance too. Each treasury can then learn the other's balance."
	}
	return s.spend(member, spendFlags{c.Propose, c.Where.Order}, order.Standing{Region: there, Cap: limit, Low: low, High: high},
		"%s may ask for top-ups of %s in all.%s", c.Where.There, s.Money(limit), condition)
}

type endStandingCommand struct {
	Where elsewhere `embed:""`
}

func (c endStandingCommand) Run(s *session) error {
	member, there, err := c.Where.resolve(s)
	if err != nil {
		return err
	}
	return s.sendAndReport(member, c.Where.Order, order.EndStanding{Region: there}, "%s gets no more top-ups.", c.Where.There)
}
