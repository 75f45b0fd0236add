package cli

import (
	"kestrelsound.coop/islandline/charter"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type vouchCommand struct {
	Node charter.NodeID `arg:"" help:"The node's number."`
	// MarkErased lets a node that has lost its second device be vouched for; there is no gain to measure. It is off
	// since a mark that turns up again could prove an old disk current. Use it only when it is true. See
	// journal/bugs/a-stale-mark-outlives-a-vouch.md.
	MarkErased bool `help:"Say too that the mark which the node has started without is erased, or its device destroyed."`
	Yes        bool `short:"y" help:"Do not ask."`
}

func (c vouchCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	alone, err := s.survey.ReachAlone(by, c.Node)
	if err != nil {
		return err
	}
	defer alone.Close()
	if !c.Yes && !s.confirm("If its disk was restored, copied or rolled back, or a spare has stood in for it, this can lose payments that were acknowledged.\nIs it the very disk that the node last wrote?") {
		return failure.Newf("nothing was vouched for").Hinting(`start the other nodes if you can: five need nobody's word, and four only "islandline excuse"`)
	}
	if err := alone.As(by.Key.Secret).VouchWith(s.Patience(), client.Vouching{Node: c.Node, MarkErased: c.MarkErased}); err != nil {
		return err
	}
	return s.report(fields{"vouched": c.Node}, "Node %d of %s now trusts its disk.", c.Node, by.Region.Name)
}
