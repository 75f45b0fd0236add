package node_test

import (
	"context"
	"os"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func submitToAll(t *testing.T, region *nodetest.Region, amendment []byte) {
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return n.Notice(ctx, amendment) == nil })
	}
}

// rotation returns the amendment that names a node's newest keys.
func rotation(region *nodetest.Region, id charter.NodeID, keys *charter.NodeKeys) []byte {
	entry := *region.Network.Charter.Region(region.ID)
	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Node(id).CheckpointKey = keys.Checkpoint[0].Key()
	entry.Node(id).TLSKey = keys.TLS[0].Key()
	return region.Network.Sign(region.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
}

func awaitVoters(t *testing.T, n *node.Node, voters ...uint64) {
	nodetest.Eventually(t, "the replacement", func(context.Context) bool { return slices.Equal(n.Consensus().Voters, voters) })
}

func TestThreeNodesPayThoughTwoMissedWhatBecameOfTheThird(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *nodetest.Region){
		"it has a new TLS key": func(t *testing.T, region *nodetest.Region) {
			region.Stop(3)
			region.Configs[3].Keys.Rotate()
			region.Start(3)
			submitToAll(t, region, rotation(region, 3, region.Configs[3].Keys))
		},
		"it is a newcomer": func(t *testing.T, region *nodetest.Region) {
			submitToAll(t, region, hireSuccessor(t, region, 3))
			awaitVoters(t, region.Start(6), 1, 2, 4, 5, 6)
			region.Stop(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			region.Stop(1)
			region.Stop(2)
			change(t, region)
			region.Stop(4)
			region.Stop(5)
			region.Start(1)
			region.Start(2)
			if answer := region.Submit(pay(region, 1, 2, 7)); answer.Err != nil {
				t.Error(answer.Err)
			}
		})
	}
}

func TestALeaderThatLacksItsNewKeyHandsOverToOneThatCanSeal(t *testing.T) {
	region := village(t)
	leader := region.Leader()
	keys := *region.Configs[leader].Keys
	keys.Checkpoint = []*charter.Secret{region.Network.Secret("on disk, and not yet in memory")}
	submitToAll(t, region, rotation(region, leader, &keys))
	nodetest.Eventually(t, "a leader that can seal", func(context.Context) bool {
		n := region.Any().Node
		return n.Leads() && n.CanSeal()
	})
}

func TestAnOldDiskDoesNotLetADepartedNodeBackIn(t *testing.T) {
	region := village(t)
	stolen := region.Configs[3].Keys.TLS[0].Key()
	old := region.Configs[1]
	old.DataDir = t.TempDir()
	old.RunDir = ""
	region.Stop(1)
	if err := os.CopyFS(old.DataDir, os.DirFS(region.Configs[1].DataDir)); err != nil {
		t.Fatal(err)
	}
	witness := region.Start(1)
	amendment := hireSuccessor(t, region, 3)
	submitToAll(t, region, amendment)
	if !witness.Recognises(stolen) {
		t.Error("a node that still votes is shut out")
	}
	region.Start(6)
	nodetest.Eventually(t, "the departure", func(context.Context) bool { return !witness.Recognises(stolen) })

	old.Amendments = [][]byte{amendment}
	old.Departed = witness.Departed()
	region.StopAll()
	region.Configs[1] = old
	rolledBack := region.Start(1)
	if !slices.Contains(rolledBack.Consensus().Voters, 3) || rolledBack.Recognises(stolen) {
		t.Errorf("with voters %v, it takes the departed node's key: %t", rolledBack.Consensus().Voters, rolledBack.Recognises(stolen))
	}
}

func TestANodeThatHasBeenReplacedCannotFoundItsRegion(t *testing.T) {
	region := village(t)
	leaver := region.Configs[3]
	leaver.Amendments = [][]byte{hireSuccessor(t, region, 3)}
	if _, err := leaver.Founding(1); err == nil {
		t.Error("it is a founder")
	}
}
