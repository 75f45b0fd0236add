package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type balanceCommand struct{}

func (balanceCommand) Run(s *session, member *keyring.Actor) error {
	account, err := member.Account(s.Patience(), member.AccountID)
	if err != nil {
		return err
	}
	var p describe.Page
	p.Line("%s has %s.", account.Address, s.Money(account.Balance))
	if account.State != "open" {
		p.Line("The account is %s.", describeState(account.State, account.Frozen))
	}
	if account.Fenced {
		p.Line("%s is fenced, after a restore from a backup or after a long outage, and takes no payments yet. The balance may lack the latest.", member.Region.Name)
	}
	if account.Home != "" {
		p.Line("It is a travel purse of %s.", account.Home)
	}
	for _, former := range account.Replaced {
		p.Line("It has replaced the purse %s. For the history of that, give it as --account.", former)
	}
	if account.Limit != nil && member.AccountID == charter.Treasury {
		p.Line("One officer alone may spend %s a day, of which %s is left.", s.Money(account.Limit.Daily), s.Money(account.Limit.Left))
	} else if account.Limit != nil {
		s.describeLimit(&p, account.Limit)
	}
	if account.PendingCount > 0 {
		p.Line("%s has left it in %s, still on the way.", s.Money(account.PendingAmount), describe.Count(account.PendingCount, "payment"))
	}
	for _, purse := range account.Purses {
		p.Line("It has a travel purse in %s; add --region %[1]s to see or spend it.", purse.Region)
	}
	for _, standing := range account.Standing {
		if !standing.Ended {
			s.describeStanding(&p, account, standing)
		}
	}
	return s.report(account, "%s", &p)
}

func (s *session) describeStanding(p *describe.Page, account client.Account, standing client.Standing) {
	address := account.Address
	marks := "up to " + s.Money(standing.High) + " when below " + s.Money(standing.Low)
	payer, _ := s.Charter.ParseAddress(standing.From)
	isTreasury := payer.Account == charter.Treasury
	isMutual := slices.ContainsFunc(account.Standing, func(back client.Standing) bool {
		from, _ := s.Charter.ParseAddress(back.From)
		return !back.Ended && s.RegionName(from.Region) == standing.To && back.To == s.RegionName(payer.Region)
	})
	switch {
	case isTreasury && standing.High == 0:
		p.Line("%s gives %s an allowance of nothing, so that it may itself be topped up from there.", standing.From, standing.To)
	case isTreasury && !isMutual:
		p.Line("%s would top up %s, %s, but is not asked until %[2]s gives it an allowance too.", standing.From, standing.To, marks)
	case standing.From == address && !isTreasury:
		p.Line("If its purse in %s asks, it tops that %s; %s of %s has been granted. A purse that was sent home from there has stopped asking: add --region %[1]s to see.",
			standing.To, marks, s.Money(standing.Granted), s.Money(standing.Cap))
	case standing.From == address:
		p.Line("It tops up %s, %s, and has granted %s of %s.", standing.To, marks, s.Money(standing.Granted), s.Money(standing.Cap))
	case standing.Asked != 0:
		p.Line("It is topped up by %s, %s, and is waiting for %s now.", standing.From, marks, s.Money(standing.Asked))
	default:
		p.Line("It is topped up by %s, %s.", standing.From, marks)
	}
}
