package cli

import (
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

type excuseCommand struct {
	Node charter.NodeID   `arg:"" help:"The number of the dead node."`
	Also []charter.NodeID `placeholder:"NODE" help:"Tell this node too: one that is being replaced, still runs, and is in your hands."`
	Yes  bool             `short:"y" help:"Do not ask."`
}

func (c excuseCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	// A node that is being replaced still votes. It may have been stolen, so it is shown the operator's pass only if it is named.
	var outgoing []*client.Client
	for _, id := range c.Also {
		alone, err := s.reachAlone(by, id)
		if err != nil {
			return err
		}
		defer alone.Close()
		outgoing = append(outgoing, alone.As(by.key.Secret))
	}
	if !c.Yes && !s.confirm("If two of the other four disks were restored, copied or rolled back, or the nodes lack what the backup follower holds, this can lose payments that were acknowledged.\nIs the node dead, and the region to go on without it?") {
		return failf("nothing was excused").hinting("starting node %d ends the wait without anyone's word", c.Node)
	}
	untold := []charter.NodeID{}
	for i, told := range outgoing {
		// It may be down or have left, and the others may not need it.
		if err := told.Excuse(s.patience(), c.Node); err != nil {
			untold = append(untold, c.Also[i])
			fmt.Fprintf(s.stderr, "Node %d, named with --also, did not take the excuse (%v). Telling the others.\n", c.Also[i], err)
		}
	}
	if err := by.Client.Excuse(s.patience(), c.Node); err != nil {
		return err
	}
	if !s.comesToAnswer(by) {
		return failf("node %d is excused, but no node of %s is ready yet", c.Node, by.region.Name).
			hinting(`"islandline status" shows what they still wait for; if one of the four is being replaced, it must be running, and named with --also`)
	}
	return s.report(fields{"excused": c.Node, "untold": untold}, "%s goes on without node %d.", by.region.Name, c.Node)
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
