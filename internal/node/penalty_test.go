package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// With no link up, every node has that penalty. One that began with none would be handed the lead.
func TestANodeStartsWithItsHandicap(t *testing.T) {
	r := nodetest.Found(t, nodetest.Network(t, 1), 1)
	r.Stop(1)
	if r.Start(1).Consensus().Penalty == 0 {
		t.Error("a node that reaches no other region starts as though it did")
	}
}
