package chartertest

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// WithSpares makes the secrets of some spares, and returns a region's entry with them added.
func (n *Network) WithSpares(region charter.Region, ids ...charter.NodeID) charter.Region {
	region.Spares = slices.Clone(region.Spares)
	for _, id := range ids {
		keys := n.NodeKeys(region.ID, id)
		n.Regions[region.ID].Nodes[id] = keys
		region.Spares = append(region.Spares, keys.Public(id))
	}
	return region
}

// SignSwap signs a swap as some machines, each with the checkpoint key that a charter gave it
// before that swap. With none named, it takes the first three nodes that the swap leaves in place.
func (n *Network) SignSwap(c *charter.Charter, swap charter.Swap, signers ...charter.NodeID) []byte {
	before := charter.Region{Nodes: c.Region(swap.Region).NodesAt(swap.Epoch - 1), Spares: c.Region(swap.Region).Spares}
	if signers == nil {
		for _, node := range before.Nodes {
			if node.ID != swap.Dead && len(signers) < charter.Majority {
				signers = append(signers, node.ID)
			}
		}
	}
	var secrets []*charter.Secret
	for _, id := range signers {
		keys := n.Regions[swap.Region].Nodes[id]
		secret := keys.Checkpoint[0]
		if machine := before.Machine(id); machine != nil {
			secret = keys.CheckpointSecret(machine.CheckpointKey)
		}
		secrets = append(secrets, secret)
	}
	signed, err := charter.Sign(swap.Draft(), secrets...)
	if err != nil {
		panic(err)
	}
	return signed
}
