package cli

import (
	"cmp"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
)

type initRejoinCommand struct {
	Lineage consensus.Lineage `arg:"" optional:"" help:"The region's, as \"islandline status\" shows it. Default: the one that this node has."`
	Where   homeFlag          `embed:""`
}

func (c initRejoinCommand) Run(s *session) error {
	h, config, err := c.Where.stoppedNode()
	if err != nil {
		return err
	}
	answers, err := s.askRegionOf(h)
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if answer.Ready && c.Lineage != 0 && answer.Lineage != c.Lineage.String() {
			return failf("%s is running as lineage %s, so nothing was changed", h.Config.Region, answer.Lineage).
				hinting("give that lineage, or first stop the nodes that have it")
		}
	}
	aside, err := node.Rejoin(config, c.Lineage)
	if err != nil {
		return failf("nothing was changed: %v", err)
	}
	pin, err := config.Pin()
	if err != nil {
		return err
	}
	return s.report(fields{"lineage": pin.Lineage, "set_aside": aside},
		"This node's lineage is %v. Set aside: %s.\nStart it, and it catches up from the others before it votes or answers.",
		pin.Lineage, cmp.Or(aside, "nothing"))
}

// explainForeign tells the operator of a node that refuses its disk what to do.
func explainForeign(err error) error {
	if !node.Foreign(err) {
		return err
	}
	return failf("%v. It was left as it is", err).
		hinting(`put this node's own disk back, or run "islandline init rejoin LINEAGE" with the lineage that "islandline status" shows`)
}
