package node

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// ErrNotUpgraded means that some node may be unable to follow the log past an activation.
var ErrNotUpgraded = errors.New("every node must first run the new program")

// Activate takes an operator's word that the region is to go to the newest level, for good.
func (n *Node) Activate(ctx context.Context) error {
	if err := n.CatchUp(ctx); err != nil || n.Level() == charter.NewestLevel {
		return err
	}
	programs := n.AskPrograms(ctx)
	var obstacles []string
	for _, member := range n.Members() {
		if program, answered := programs[charter.NodeID(member)]; !answered {
			obstacles = append(obstacles, fmt.Sprintf("node %d does not answer", member))
		} else if program.Level < charter.NewestLevel {
			obstacles = append(obstacles, fmt.Sprintf("node %d knows only level %d", member, program.Level))
		}
	}
	if obstacles != nil {
		return fmt.Errorf("%w: %s", ErrNotUpgraded, strings.Join(obstacles, ", "))
	}
	if _, err := n.runner.Propose(ctx, replica.ProposeActivation(charter.NewestLevel, nil), consensus.Urgent); err != nil {
		return replica.ErrUnknown
	}
	_ = n.RecordFollower(ctx) // The grant holds until the leader has done so.
	return nil
}
