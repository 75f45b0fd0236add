package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

type vouchCommand struct {
	Node charter.NodeID `arg:"" help:"The node's number."`
	Yes  bool           `short:"y" help:"Do not ask."`
}

func (c vouchCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(by.region.Nodes, func(node charter.Node) bool { return node.ID == c.Node })
	if position < 0 {
		return usagef("%s has no node %d", by.region.Name, c.Node)
	}
	if !c.Yes && !s.confirm("If its disk was restored, copied or rolled back, or a spare has stood in for it, this can lose payments that were acknowledged.\nIs it the very disk that the node last wrote?") {
		return failf("nothing was vouched for").hinting(`start the other nodes if you can: five need nobody's word, and four only "islandline excuse"`)
	}
	if err := by.Pin(position).Vouch(s.patience()); err != nil {
		return err
	}
	return s.report(fields{"vouched": c.Node}, "Node %d of %s now trusts its disk.", c.Node, by.region.Name)
}
