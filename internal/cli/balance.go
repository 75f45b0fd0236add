package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

type balanceCommand struct{}

func (balanceCommand) Run(s *session, member *actor) error {
	account, err := member.Account(s.patience(), member.account)
	if err != nil {
		return err
	}
	var p page
	p.line("%s has %s.", account.Address, s.money(account.Balance))
	if account.State != "open" {
		p.line("The account is %s.", describeState(account.State, account.Frozen))
	}
	if account.Fenced {
		p.line("%s is fenced, after a restore from a backup or after a long outage, and takes no payments yet. The balance may lack the latest.", member.region.Name)
	}
	if account.Home != "" {
		p.line("It is a travel purse of %s.", account.Home)
	}
	for _, former := range account.Replaced {
		p.line("It has replaced the purse %s. For the history of that, give it as --account.", former)
	}
	if account.Limit != nil && member.account == charter.Treasury {
		p.line("One officer alone may spend %s a day, of which %s is left.", s.money(account.Limit.Daily), s.money(account.Limit.Left))
	} else if account.Limit != nil {
		s.describeLimit(&p, account.Limit)
	}
	if account.PendingCount > 0 {
		p.line("%s has left it in %s, still on the way.", s.money(account.PendingAmount), count(account.PendingCount, "payment"))
	}
	for _, purse := range account.Purses {
		p.line("It has a travel purse in %s; add --region %[1]s to see or spend it.", purse.Region)
	}
	for _, standing := range account.Standing {
		if !standing.Ended {
			s.describeStanding(&p, account, standing)
		}
	}
	return s.report(account, "%s", &p)
}

func (s *session) describeStanding(p *page, account client.Account, standing client.Standing) {
	address := account.Address
	marks := "up to " + s.money(standing.High) + " when below " + s.money(standing.Low)
	payer, _ := s.charter.ParseAddress(standing.From)
	isTreasury := payer.Account == charter.Treasury
	isMutual := slices.ContainsFunc(account.Standing, func(back client.Standing) bool {
		from, _ := s.charter.ParseAddress(back.From)
		return !back.Ended && s.regionName(from.Region) == standing.To && back.To == s.regionName(payer.Region)
	})
	switch {
	case isTreasury && standing.High == 0:
		p.line("%s gives %s an allowance of nothing, so that it may itself be topped up from there.", standing.From, standing.To)
	case isTreasury && !isMutual:
		p.line("%s would top up %s, %s, but is not asked until %[2]s gives it an allowance too.", standing.From, standing.To, marks)
	case standing.From == address && !isTreasury:
		p.line("If its purse in %s asks, it tops that %s; %s of %s has been granted. A purse that was sent home from there has stopped asking: add --region %[1]s to see.",
			standing.To, marks, s.money(standing.Granted), s.money(standing.Cap))
	case standing.From == address:
		p.line("It tops up %s, %s, and has granted %s of %s.", standing.To, marks, s.money(standing.Granted), s.money(standing.Cap))
	case standing.Asked != 0:
		p.line("It is topped up by %s, %s, and is waiting for %s now.", standing.From, marks, s.money(standing.Asked))
	default:
		p.line("It is topped up by %s, %s.", standing.From, marks)
	}
}
