package api_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// nameSuccessors replaces node 5 by node 6, which takes its address for members, and then node 4 by node 7.
func (r *region) nameSuccessors() (amendments [][]byte) {
	current := r.Network.Charter
	for _, step := range [][2]charter.NodeID{{5, 6}, {4, 7}} {
		leaver, successor := step[0], step[1]
		entry := *current.Region(r.ID)
		joining := r.Network.NodeKeys("successor", successor).Public(successor)
		joining.API = entry.Node(leaver).API
		joining.Peer = nodetest.FreeAddress(r.t)
		joining.Link = nodetest.FreeAddress(r.t)
		entry.Nodes = slices.DeleteFunc(slices.Clone(entry.Nodes), func(n charter.Node) bool { return n.ID == leaver })
		entry.Nodes = append(entry.Nodes, joining)
		amendment := r.Network.Sign(current.Next(charter.Amendment{Region: &entry}).Draft())
		must(0, r.client.PostNotice(r.ctx, amendment))(r.t)
		current = must(current.Amend(amendment))(r.t)
		amendments = append(amendments, amendment)
	}
	return amendments
}

// A starved machine may put its question only once the successor votes. That proves nothing, so the story is then told again.
func TestASuccessorIsNotReadyUntilItVotes(t *testing.T) {
	takeSeats(t, 1)
	regionTimeout := nodetest.Patience(t)
	inTime := false
	for !inTime {
		if regionTimeout.Err() != nil {
			t.Fatal("no successor was ever asked before it had a vote")
		}
		if !t.Run("", func(t *testing.T) { inTime = askASuccessor(t) }) {
			return
		}
	}
}

// askASuccessor reports whether it asked one that had no vote. With both leavers
// newly silent, the leader takes some seconds to choose whose vote it gets.
func askASuccessor(t *testing.T) (inTime bool) {
	r := start(seated{t})
	config := r.Configs[5]
	config.ID = 6
	config.Keys = r.Network.NodeKeys("successor", config.ID)
	config.Amendments = r.nameSuccessors()
	config.HomeDir = t.TempDir()
	config.DataDir = t.TempDir()
	config.RunDir = t.TempDir()
	must(0, config.Join(r.Nodes[1].Consensus().ClusterID))(t)
	r.Configs[6] = config
	r.crash(4)
	r.crash(5)
	successor := r.Start(6)
	nodetest.Eventually(t, "the successor to learn its addresses", func(context.Context) bool {
		return successor.Charter().Region(r.ID).Node(6) != nil
	})
	r.serve(6)

	asked := r.as(alice).Pin(4).Once()
	nodetest.Eventually(t, "the successor to answer members", func(ctx context.Context) bool {
		_, err := asked.Account(ctx, alice)
		return err == nil
	})
	err := asked.Ready(r.ctx)
	inTime = successor.IsLearner()
	if inTime && !errors.Is(err, client.ErrBusy) {
		t.Errorf("with no vote, it answers %v", err)
	}
	r.Start(4) // The choice is now plain.
	nodetest.Eventually(t, "the successor to be ready", func(ctx context.Context) bool { return asked.Ready(ctx) == nil })
	if successor.IsLearner() {
		t.Error("it is ready, and has no vote")
	}
	return inTime
}
