package cli

import (
	"cmp"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/renewal"
)

type renewCommand struct {
	Roll      string `arg:"" help:"The roll, with a directory for each region."`
	Authority string `placeholder:"DIR" help:"The secretary, offline: make a certificate for every card. Without it, an operator installs them on her running nodes."`
}

func (c renewCommand) Run(s *session) error {
	if c.Authority != "" {
		return c.certify(s)
	}
	operator, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	outcomes, err := renewal.Install(s.Patience(), operator, c.Roll)
	if err != nil {
		return err
	}
	var p describe.Page
	for _, outcome := range outcomes {
		if outcome.Error == "" {
			p.Line("node %d\tlasts until %s", outcome.Node, time.UnixMilli(int64(outcome.Lapses)).UTC().Format(time.DateOnly))
		} else {
			p.Line("node %d\tNOT RENEWED: %s", outcome.Node, describe.Harmless(outcome.Error))
			err = failure.Finding
		}
	}
	for _, spare := range operator.Region.Spares {
		p.Line("spare %d\tinstall its certificate there, with \"islandline init join\"", spare.ID)
	}
	return cmp.Or(s.report(outcomes, "%s", p.String()), err)
}

func (c renewCommand) certify(s *session) error {
	cards, err := renewal.Cards(c.Roll)
	if err != nil {
		return err
	}
	authority, err := home.OpenAuthority(s.keys.Safe(c.Authority, true))
	if err != nil {
		return err
	}
	made, err := renewal.Certify(authority, cards)
	if err != nil {
		return err
	}
	return s.report(fields{"certificates": len(made)}, "Made %s, beside the cards. Send the roll to each operator, who runs \"islandline renew\" on it.",
		describe.Count(len(made), "certificate"))
}
