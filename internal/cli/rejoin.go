package cli

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/survey"
)

type initRejoinCommand struct {
	Lineage consensus.ClusterID `arg:"" optional:"" help:"The region's, as \"islandline status\" shows it. Default: the one that this node has."`
	Where   homeFlag            `embed:""`
}

func (c initRejoinCommand) Run(s *session) error {
	h, config, err := c.Where.stoppedNode()
	if err != nil {
		return err
	}
	answers, err := s.survey.AskRegionOf(h)
	if err != nil {
		return err
	}
	lineage := c.Lineage
	if lineage == 0 {
		pin, err := config.Pin()
		if err != nil {
			return err
		}
		lineage = pin.ClusterID
	}
	for _, answer := range answers {
		if answer.Ready && answer.Lineage != lineage.String() {
			return failure.Newf("%s is running as lineage %s, so nothing was changed", h.Config.Region, answer.Lineage).
				Hinting("give that lineage, or first stop the nodes that have it: " + survey.WhichLineage)
		}
	}
	// A region that is down may be waiting for this very disk, and an empty node is no help to it.
	running := slices.ContainsFunc(answers, func(node survey.NodeAnswer) bool { return node.Ready })
	aside, err := node.Rejoin(config, lineage, running)
	if node.Foreign(err) {
		return failure.Newf("%v. %s is not answering and may need this disk, so nothing was changed", err, h.Config.Region).
			Hinting("check the lineage, and that each disk is in its own machine. Otherwise run this again once the region is up")
	} else if err != nil {
		return failure.Newf("nothing was changed: %v", err)
	}
	return s.report(fields{"lineage": lineage, "set_aside": aside},
		"This node's lineage is %v. Set aside: %s.\nStart it, and it catches up from the others before it votes or answers.",
		lineage, cmp.Or(aside, "nothing"))
}

// explainForeign tells the operator of a node that refuses its disk what to do.
func explainForeign(err error) error {
	if !node.Foreign(err) {
		return err
	}
	return failure.Newf("%v. It was left as it is", err).
		Hinting(`put this node's own disk back, or run "islandline init rejoin LINEAGE" with the lineage that "islandline status" shows`)
}
