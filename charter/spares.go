package charter

import (
	"errors"
	"fmt"
	"slices"
)

// MaxSpares is enough to make [MaxSwaps] twice, and bounds what a charter says of a region.
const MaxSpares = 2 * MaxSwaps

// Spare returns the idle spare with that id, or nil.
func (r *Region) Spare(id NodeID) *Node {
	return find(r.Spares, func(spare *Node) bool { return spare.ID == id })
}

// Machine returns the present node or the idle spare with that id, or nil.
func (r *Region) Machine(id NodeID) *Node {
	if node := r.Node(id); node != nil {
		return node
	}
	return r.Spare(id)
}

// Machines returns the present nodes, and then the idle spares.
func (r *Region) Machines() []Node { return slices.Concat(r.Nodes, r.Spares) }

// Named returns the charter as the trustees signed it, without the regions' swaps.
func (c *Charter) Named() *Charter {
	if c.named == nil {
		return c
	}
	return c.named
}

// SignedSwaps returns the documents of all regions' swaps, in an order in which they apply.
func (c *Charter) SignedSwaps() (documents [][]byte) {
	for _, held := range c.swaps {
		if held.document != nil {
			documents = append(documents, held.document)
		}
	}
	return documents
}

// StandingSwaps returns a region's swaps since the trustees last named its nodes, in order.
func (c *Charter) StandingSwaps(region RegionID) (standing []Swap) {
	for _, held := range c.swaps {
		if held.Region == region && held.Epoch > c.Named().Region(region).Epoch {
			standing = append(standing, held.Swap)
		}
	}
	return standing
}

// SwappedOut reports whether any swap, standing or past, has put a node out.
func (c *Charter) SwappedOut(region RegionID, node NodeID) bool {
	return slices.ContainsFunc(c.swaps, func(held heldSwap) bool { return held.Region == region && held.Dead == node })
}

// SwapDocument returns a swap that the charter holds, signed, or nil while that is only assumed.
func (c *Charter) SwapDocument(swap Swap) []byte { return c.heldSwap(swap.Region, swap.Epoch).document }

// UnsignedSwap returns the first of a region's standing swaps that is only assumed.
func (c *Charter) UnsignedSwap(region RegionID) (Swap, bool) {
	for _, swap := range c.StandingSwaps(region) {
		if c.SwapDocument(swap) == nil {
			return swap, true
		}
	}
	return Swap{}, false
}

// WithSwaps returns the charter with each swap among some notices that it can take.
func (c *Charter) WithSwaps(notices [][]byte) *Charter {
	for _, document := range notices {
		if !IsSwap(document) {
			continue
		}
		if swapped, err := c.Swap(document); err == nil {
			c = swapped
		}
	}
	return c
}

// keepsSpares reports whether the next entry has every spare of this one, idle and with its checkpoint key.
func (r *Region) keepsSpares(next *Region) bool {
	return !slices.ContainsFunc(r.Spares, func(spare Node) bool {
		kept := next.Spare(spare.ID)
		return kept == nil || kept.CheckpointKey != spare.CheckpointKey
	})
}

// hasCheckpointKey reports whether a node or a spare has the key.
func (r *Region) hasCheckpointKey(key Key) bool {
	return slices.ContainsFunc(r.Machines(), func(machine Node) bool { return machine.CheckpointKey == key })
}

// checkSpares refuses what the next entry may not do with spares. cure says that it voids this one's keys.
func (r *Region) checkSpares(next *Region, cure bool) error {
	for _, spare := range next.Spares {
		switch {
		case r.Node(spare.ID) != nil:
			return fmt.Errorf("node %d has served, and cannot become a spare", spare.ID)
		case cure && r.hasCheckpointKey(spare.CheckpointKey):
			return fmt.Errorf("the cure must give spare %d new keys too, or leave it out", spare.ID)
		}
	}
	if seated := slices.DeleteFunc(slices.Clone(next.Nodes), func(node Node) bool { return r.Spare(node.ID) == nil }); len(seated) > MaxSwaps {
		return errors.New("one amendment may make nodes of two spares at most")
	}
	return nil
}
