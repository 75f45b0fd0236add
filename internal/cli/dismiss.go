package cli

import (
	"kestrelsound.coop/islandline/charter"

	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type dismissCommand struct {
	Node charter.NodeID `arg:"" help:"The number of the node that is being replaced."`
	Yes  bool           `short:"y" help:"Do not ask."`
}

func (c dismissCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if !c.Yes && !s.confirm("If it ran beside a new node, this can lose payments that were acknowledged.\nHas it been down since before any new node first started?") {
		return failure.Newf("nothing was dismissed").Hinting("starting node %d ends the wait without anyone's word", c.Node)
	}
	if err := by.Dismiss(s.Patience(), c.Node); err != nil {
		return err
	}
	return s.report(fields{"dismissed": c.Node},
		`%s no longer waits for node %d. "islandline status" shows whether it waits for anything else.`, by.Region.Name, c.Node)
}
