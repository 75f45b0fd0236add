package charter

import "slices"

// AssumeCrossed follows an amendment at a region's own ledger, which has decided some swaps, oldest first. If the
// trustees name a node that those put out, and still approve the spare that has its place, it assumes that swap
// again. Otherwise their word stands.
func (c *Charter) AssumeCrossed(region RegionID, decided []Swap) *Charter {
	if len(decided) == 0 {
		return c
	}
	for _, node := range c.Region(region).Nodes {
		if last, out := lastInPlaceOf(node.ID, decided); out {
			if again, err := c.AssumeSwap(c.NextSwap(region, node.ID, last.Spare, last.Lineage)); err == nil {
				c = again
			}
		}
	}
	return c
}

// lastInPlaceOf returns the swap that last filled a node's place, though its first spare may have died too.
func lastInPlaceOf(node NodeID, decided []Swap) (last Swap, found bool) {
	newestFirst := slices.Clone(decided)
	slices.Reverse(newestFirst)
	for range decided {
		next := find(newestFirst, func(swap *Swap) bool { return swap.Dead == node })
		if next == nil {
			break
		}
		last, found, node = *next, true, next.Spare
	}
	return last, found
}
