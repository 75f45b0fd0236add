package charter_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func withThreeSpares() *chartertest.Network {
	n := chartertest.New("spares", 1)
	n.Charter.Regions[0] = n.WithSpares(n.Charter.Regions[0], 6, 7, 8)
	return n
}

func swapped(t *testing.T, n *chartertest.Network, c *charter.Charter, dead, spare charter.NodeID) *charter.Charter {
	t.Helper()
	next, err := c.Swap(n.SignSwap(c, c.NextSwap(1, dead, spare, 9)))
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestASwapNeedsThreeNodesAndChangesNoHash(t *testing.T) {
	n := withThreeSpares()
	swap := n.Charter.NextSwap(1, 1, 6, 9)
	for _, signers := range [][]charter.NodeID{{2, 3}, {2, 3, 6}, {6, 7, 8}, {2, 3, 4, 7}} {
		if _, err := n.Charter.Swap(n.SignSwap(n.Charter, swap, signers...)); err == nil {
			t.Errorf("machines %v made a swap", signers)
		}
	}
	signed := n.SignSwap(n.Charter, swap)
	for i := range signed {
		damaged := slices.Clone(signed)
		damaged[i] ^= 1
		if _, err := n.Charter.Swap(damaged); err == nil {
			t.Errorf("a swap is taken with byte %d changed", i)
		}
	}
	after := swapped(t, n, n.Charter, 1, 6)
	if region := after.Region(1); region.Nodes[0].ID != 6 || region.Spare(6) != nil || region.Successor(1) != 6 || after.Hash() != n.Charter.Hash() {
		t.Errorf("the swap gives %+v", region)
	}
	if _, err := after.Swap(n.SignSwap(n.Charter, n.Charter.NextSwap(1, 2, 6, 9))); !errors.Is(err, charter.ErrRivalSwap) {
		t.Errorf("a rival gets %v", err)
	}
}

func TestNoRegionTakesAThirdSwap(t *testing.T) {
	n := withThreeSpares()
	twice := swapped(t, n, swapped(t, n, n.Charter, 1, 6), 2, 7)
	if _, err := twice.Swap(n.SignSwap(twice, twice.NextSwap(1, 3, 8, 9))); err == nil {
		t.Error("nodes 1, 2 and 3 are all out")
	}
}

func TestWhatAnAmendmentMayNotDoWithSpares(t *testing.T) {
	n := withThreeSpares()
	for what, change := range map[string]func(*charter.Region){
		"makes a spare of a node": func(r *charter.Region) { r.Nodes[0], r.Spares[0] = r.Spares[0], r.Nodes[0] },
		"names three as nodes":    func(r *charter.Region) { copy(r.Nodes, r.Spares); r.Spares = nil },
		"gives one a node's key":  func(r *charter.Region) { r.Spares[0].CheckpointKey = r.Nodes[0].CheckpointKey },
		"gives one a node's id":   func(r *charter.Region) { r.Spares[0].ID = 1 },
		"adds a fifth":            func(r *charter.Region) { *r = n.WithSpares(*r, 9, 10) },
		"keeps their keys in a cure": func(r *charter.Region) {
			r.Generation++
			for i := range r.Nodes {
				r.Nodes[i].CheckpointKey = n.Secret("cure", i).Key()
			}
		},
	} {
		entry := *n.Charter.Region(1)
		entry.Nodes, entry.Spares = slices.Clone(entry.Nodes), slices.Clone(entry.Spares)
		change(&entry)
		if _, err := n.Charter.Preview(n.Charter.Next(charter.Amendment{Region: &entry})); err == nil {
			t.Errorf("an amendment %s", what)
		}
	}
}

func TestSparesNeedLevel4(t *testing.T) {
	n := withThreeSpares()
	if n.Charter.Level = charter.Level3; n.Charter.Check() == nil {
		t.Error("a charter of level 3 has spares")
	}
	entry := n.Charter.Regions[0]
	n.Charter.Regions[0].Spares = nil
	if _, err := n.Charter.Preview(n.Charter.Next(charter.Amendment{Region: &entry})); err == nil {
		t.Error("an amendment at level 3 adds spares")
	}
}
