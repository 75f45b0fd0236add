package cli

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
)

type excuseCommand struct {
	Node charter.NodeID `arg:"" help:"The number of the dead node."`
	Yes  bool           `short:"y" help:"Do not ask."`
}

func (c excuseCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	if !c.Yes && !s.confirm("If two of the other four disks were restored, copied or rolled back, this can lose payments that were acknowledged.\nIs the node dead, and the region to go on without it?") {
		return failf("nothing was excused").hinting("starting node %d ends the wait without anyone's word", c.Node)
	}
	if err := by.Excuse(s.patience(), c.Node); err != nil {
		return err
	}
	if !s.comesToAnswer(by) {
		return failf("node %d is excused, but no node of %s is ready yet", c.Node, by.region.Name).
			hinting(`"islandline status" shows what they still wait for`)
	}
	return s.report(fields{"excused": c.Node}, "%s goes on without node %d.", by.region.Name, c.Node)
}

// comesToAnswer waits, for as long as --timeout, until some node of the region is ready.
func (s *session) comesToAnswer(by *actor) bool {
	for patience := s.patience(); patience.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if slices.ContainsFunc(statusOf(s.ctx, s.charter, by).Nodes, func(node nodeAnswer) bool { return node.Ready }) {
			return true
		}
	}
	return false
}
