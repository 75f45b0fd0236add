package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type excuseCommand struct {
	Node charter.NodeID   `arg:"" help:"The number of the dead node."`
	Also []charter.NodeID `placeholder:"NODE" help:"Tell this node too: one that is being replaced, still runs, and is in your hands."`
	Yes  bool             `short:"y" help:"Do not ask."`
}

func (c excuseCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	// A node that is being replaced still votes. It may have been stolen, so it is shown the operator's pass only if it is named.
	var outgoing []*client.Client
	for _, id := range c.Also {
		alone, err := s.survey.ReachAlone(by, id)
		if err != nil {
			return err
		}
		defer alone.Close()
		outgoing = append(outgoing, alone.As(by.Key.Secret))
	}
	if !c.Yes && !s.confirm("If two of the other four disks were restored, copied or rolled back, or the nodes lack what the backup follower holds, this can lose payments that were acknowledged.\nIs the node dead, and the region to go on without it?") {
		return failure.Newf("nothing was excused").Hinting("starting node %d ends the wait without anyone's word", c.Node)
	}
	untold := []charter.NodeID{}
	for i, told := range outgoing {
		// It may be down or have left, and the others may not need it.
		if err := told.Excuse(s.Patience(), c.Node); err != nil {
			untold = append(untold, c.Also[i])
			fmt.Fprintf(s.Stderr, "Node %d, named with --also, did not take the excuse (%v). Telling the others.\n", c.Also[i], err)
		}
	}
	if err := by.Client.Excuse(s.Patience(), c.Node); err != nil {
		return err
	}
	if !s.survey.ComesToAnswer(by) {
		return failure.Newf("node %d is excused, but no node of %s is ready yet", c.Node, by.Region.Name).
			Hinting(`"islandline status" shows what they still wait for; if one of the four is being replaced, it must be running, and named with --also`)
	}
	return s.report(fields{"excused": c.Node, "untold": untold}, "%s goes on without node %d.", by.Region.Name, c.Node)
}
