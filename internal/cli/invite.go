package cli

import (
	"cmp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type inviteCommand struct {
	Name string `arg:"" help:"The name shown to those who pay the account."`
	Days uint16 `default:"30" help:"How long it lasts. 0 is for ever."`
}

func (c inviteCommand) Run(s *session) error {
	if isBlank(c.Name) {
		return usagef("the name is blank, so nobody could tell whose invitation or account it is")
	}
	by, err := s.officer(registrar)
	if err := cmp.Or(err, checkText("name", c.Name)); err != nil {
		return err
	}
	secret := charter.NewSecret()
	if _, err := s.send(by, orderFlags{}, order.Invite{Invitation: secret.Key(), Name: c.Name, Days: c.Days}); err != nil {
		return err
	}
	invitation, within := formatInvitation(by.region, secret), ""
	if c.Days != 0 {
		within = ", within " + count(uint64(c.Days), "day")
	}
	return s.report(fields{"invitation": invitation, "key": secret.Key()},
		"Give this to %s alone. It works once%s:\n  islandline enrol %s\nShould it go astray:\n  islandline account withdraw %s",
		c.Name, within, invitation, secret.Key())
}

type invitationsCommand struct{}

func (invitationsCommand) Run(s *session) error {
	by, err := s.officer(registrar)
	if err != nil {
		return err
	}
	all := []client.Invitation{}
	for after := (charter.Key{}); ; after = all[len(all)-1].Key {
		next, err := by.Invitations(s.patience(), after)
		if err != nil {
			return err
		}
		all = append(all, next.Invitations...)
		if !next.More {
			break
		}
	}
	slices.SortStableFunc(all, func(a, b client.Invitation) int { return strings.Compare(a.Name, b.Name) })
	var p page
	p.line("name\tstate\topened\tregistrar\tkey")
	for _, invited := range all {
		p.line("%s\t%s\t%s\t%.16s\t%s", oneLine(invited.Name), invited.State, invited.Opened, invited.By[0], invited.Key)
	}
	return s.report(all, "%s", &p)
}

type withdrawCommand struct {
	Invitation string `arg:"" help:"The invitation, or the key that was shown with it."`
}

func (c withdrawCommand) Run(s *session) error {
	var withdraw order.Withdraw
	if withdraw.Invitation.UnmarshalText([]byte(c.Invitation)) != nil {
		region, secret, err := s.parseInvitation(c.Invitation)
		if err != nil {
			return err
		}
		if err := s.actIn(region.Name); err != nil {
			return err
		}
		withdraw.Invitation = secret.Key()
	}
	by, err := s.officer(registrar)
	if err != nil {
		return err
	}
	return s.sendAndReport(by, orderFlags{}, withdraw, "The invitation is withdrawn.")
}

// An invitation is written as its region's name, a dot, and its secret.
func formatInvitation(region *charter.Region, secret *charter.Secret) string {
	text, _ := secret.MarshalText()
	return region.Name + "." + string(text)
}

func (s *session) parseInvitation(invitation string) (*charter.Region, *charter.Secret, error) {
	name, text, _ := strings.Cut(strings.ToLower(strings.Join(strings.Fields(invitation), "")), ".")
	secret := new(charter.Secret)
	if err := secret.UnmarshalText([]byte(text)); err != nil {
		return nil, nil, usagef("an invitation is a region's name, a dot, and 64 hexadecimal digits")
	}
	region, err := s.parseRegion(name)
	return region, secret, err
}
