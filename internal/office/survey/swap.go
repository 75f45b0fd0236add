package survey

import (
	"context"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// Swap puts a spare in a dead node's place, and keeps that in the office's charter. It returns once the spare votes.
func (sv *Surveyor) Swap(by *keyring.Actor, dead, spare charter.NodeID) error {
	ctx := sv.Patience()
	if err := by.Swap(ctx, dead, spare); err != nil {
		return err
	}
	for sv.Charter.Region(by.Region.ID).Node(spare) == nil {
		notices, _ := by.Notices(ctx) // It is asked again.
		if err := sv.KeepAmendments(notices...); err != nil {
			return err
		}
		if !pause(ctx) {
			return unfinished(dead, "three nodes have yet to sign the swap")
		}
	}
	return sv.awaitVote(ctx, by.Region.ID, dead, spare)
}

func (sv *Surveyor) awaitVote(ctx context.Context, region charter.RegionID, dead, spare charter.NodeID) error {
	by, err := sv.keys.Officer(keyring.Operator) // by the new charter
	if err != nil {
		return err
	}
	place := slices.IndexFunc(sv.Charter.Region(region).Nodes, func(node charter.Node) bool { return node.ID == spare })
	if by.Pin(place).Ready(ctx) != nil { // A node is not ready until it votes.
		return unfinished(dead, "the spare has yet to catch up")
	}
	return nil
}

// AnswersAsSpare reports whether a home is an idle spare's, and that runs here.
func (sv *Surveyor) AnswersAsSpare(h *home.Home) bool {
	papers, config, err := NodeConfig(h, nil)
	if err != nil {
		return false
	}
	spare := papers.Current.Region(config.Region).Spare(config.ID)
	return spare != nil && config.CallSpare(sv.Ctx, spare, h.Listen().Peer) == nil
}

// withSparesInService assumes the swaps that a ready node's list of its peers implies. A charter lacks them if it is old, or
// if an amendment has crossed them and they are unsigned. The result is only for finding the nodes, and verifies nothing.
func withSparesInService(held *charter.Charter, id charter.RegionID, answers []NodeAnswer) *charter.Charter {
	ready := slices.IndexFunc(answers, func(node NodeAnswer) bool { return node.Ready })
	if ready < 0 {
		return held
	}
	serving := answers[ready].Nodes
	isOut := func(node charter.Node) bool {
		return !slices.ContainsFunc(serving, func(member client.NodeStatus) bool { return member.ID == node.ID })
	}
	for _, member := range serving {
		region := held.Region(id)
		if out := slices.IndexFunc(region.Nodes, isOut); out >= 0 && region.Spare(member.ID) != nil {
			if swapped, err := held.AssumeSwap(held.NextSwap(id, region.Nodes[out].ID, member.ID, 0)); err == nil {
				held = swapped
			}
		}
	}
	return held
}

func unfinished(dead charter.NodeID, why string) error {
	return failure.Newf("node %d is out, but %s", dead, why).Hinting(`that goes on by itself. Repeat this command to wait for it, or see "islandline status"`)
}

func pause(ctx context.Context) bool {
	select {
	case <-time.After(250 * time.Millisecond):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
