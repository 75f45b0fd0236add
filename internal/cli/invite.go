package cli

import (
	"cmp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/order"
)

type inviteCommand struct {
	Name string `arg:"" help:"The name shown to those who pay the account."`
	Days uint16 `default:"30" help:"How long it lasts. 0 is for ever."`
}

func (c inviteCommand) Run(s *session) error {
	if isBlank(c.Name) {
		return failure.Usagef("the name is blank, so nobody could tell whose invitation or account it is")
	}
	by, err := s.keys.Officer(keyring.Registrar)
	if err := cmp.Or(err, tables.CheckText("name", c.Name)); err != nil {
		return err
	}
	secret := charter.NewSecret()
	if _, err := s.outbox.Send(by, outbox.Flags{}, order.Invite{Invitation: secret.Key(), Name: c.Name, Days: c.Days}); err != nil {
		return err
	}
	invitation, within := formatInvitation(by.Region, secret), ""
	if c.Days != 0 {
		within = ", within " + describe.Count(uint64(c.Days), "day")
	}
	return s.report(fields{"invitation": invitation, "key": secret.Key()},
		"Give this to %s alone. It works once%s:\n  islandline enrol %s\nShould it go astray:\n  islandline account withdraw %s",
		c.Name, within, invitation, secret.Key())
}

type invitationsCommand struct{}

func (invitationsCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Registrar)
	if err != nil {
		return err
	}
	all := []client.Invitation{}
	for after := (charter.Key{}); ; after = all[len(all)-1].Key {
		next, err := by.Invitations(s.Patience(), after)
		if err != nil {
			return err
		}
		all = append(all, next.Invitations...)
		if !next.More {
			break
		}
	}
	slices.SortStableFunc(all, func(a, b client.Invitation) int { return strings.Compare(a.Name, b.Name) })
	var p describe.Page
	p.Line("name\tstate\topened\tregistrar\tkey")
	for _, invited := range all {
		p.Line("%s\t%s\t%s\t%.16s\t%s", describe.OneLine(invited.Name), invited.State, invited.Opened, invited.By[0], invited.Key)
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
		if err := s.ActIn(region.Name); err != nil {
			return err
		}
		withdraw.Invitation = secret.Key()
	}
	by, err := s.keys.Officer(keyring.Registrar)
	if err != nil {
		return err
	}
	return s.sendAndReport(by, outbox.Flags{}, withdraw, "The invitation is withdrawn.")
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
		return nil, nil, failure.Usagef("an invitation is a region's name, a dot, and 64 hexadecimal digits")
	}
	region, err := s.ParseRegion(name)
	return region, secret, err
}
