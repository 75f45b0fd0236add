package charter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	swapHeading = "islandline swap v1\n"

	// MaxSwaps is how many nodes a region may swap out before the trustees name its nodes again.
	// It is one short of a majority, so those nodes cannot speak for it even to a peer that has heard nothing.
	MaxSwaps = Majority - 1
	// MaxSwapBytes has room for all five nodes' signatures.
	MaxSwapBytes = 2 << 10
)

// A Swap is a region's own word that one of its spares has taken a dead node's place.
// Three checkpoint keys of the epoch before it sign it, with [Sign].
type Swap struct {
	Network NetworkID `json:"network"`
	Region  RegionID  `json:"region"`
	// Epoch is the one that the swap begins.
	Epoch uint32 `json:"epoch"`
	Dead  NodeID `json:"dead"`
	Spare NodeID `json:"spare"`
	// Lineage tells the spare which history of the region to join.
	Lineage uint64 `json:"lineage,string"`
}

var (
	// ErrAlreadySwapped means that a swap is held, with its signatures.
	ErrAlreadySwapped = errors.New("that swap is already applied")
	// ErrSwapEarly means that an amendment or another swap must come first.
	ErrSwapEarly = fmt.Errorf("%w, or an earlier swap", ErrAmendmentEarly)
	// ErrRivalSwap means that three nodes have signed another swap for that epoch than the one held.
	ErrRivalSwap = errors.New("the region has signed two swaps for one epoch")
	// ErrSwapsUsed means that a region has made [MaxSwaps].
	ErrSwapsUsed = fmt.Errorf("%d nodes have been swapped out already, and a third could sign for the region with them: the trustees must first name its present nodes", MaxSwaps)
)

// Draft returns the swap as a document for three nodes to Sign.
func (s Swap) Draft() []byte { return draft(swapHeading, s) }

// IsSwap reports whether a document claims to be a swap.
func IsSwap(document []byte) bool { return hasHeading(document, swapHeading) }

// ReadSwap returns what a document says, signed or not.
func ReadSwap(document []byte) (swap Swap, err error) {
	err = read(document, swapHeading, MaxSwapBytes, &swap)
	return swap, err
}

// NextSwap returns the swap that would next put a spare in a node's place. The charter must have the region.
func (c *Charter) NextSwap(region RegionID, dead, spare NodeID, lineage uint64) Swap {
	return Swap{c.Network, region, c.Region(region).Epoch + 1, dead, spare, lineage}
}

// Swap verifies a swap, and returns the charter with it. Swaps and amendments give the same charter
// in any order. One from before the region's nodes were last named changes only its past.
func (c *Charter) Swap(document []byte) (*Charter, error) {
	swap, err := ReadSwap(document)
	if err != nil {
		return nil, err
	}
	held := c.heldSwap(swap.Region, swap.Epoch)
	if held != nil && held.Swap == swap && held.document != nil {
		return nil, ErrAlreadySwapped
	}
	before, err := c.beforeSwap(swap)
	if err != nil {
		return nil, err
	}
	if last := c.heldSwap(swap.Region, swap.Epoch-1); last != nil && last.document == nil {
		return nil, ErrSwapEarly // Nobody else could verify it.
	}
	if err := before.signers().checkSigned(document); err != nil {
		return nil, fmt.Errorf("three nodes of %s have not signed the swap", before.Name)
	}
	if held != nil && held.Swap != swap {
		return nil, ErrRivalSwap
	}
	return c.withSwap(heldSwap{swap, slices.Clone(document)}), nil
}

// AssumeSwap is Swap for the region's own ledger, which decides a swap before any node may sign it.
func (c *Charter) AssumeSwap(swap Swap) (*Charter, error) {
	if _, err := c.beforeSwap(swap); err != nil {
		return nil, err
	}
	if c.heldSwap(swap.Region, swap.Epoch) != nil {
		return nil, ErrRivalSwap
	}
	return c.withSwap(heldSwap{Swap: swap}), nil
}

// beforeSwap returns the region as it was in the epoch before a swap, if the swap can follow that.
func (c *Charter) beforeSwap(swap Swap) (*Region, error) {
	if swap.Network != c.Network {
		return nil, errors.New("the swap is for another network")
	}
	named := c.namedBefore(swap.Region, swap.Epoch)
	if named == nil || swap.Epoch > named.Epoch+MaxSwaps {
		return nil, ErrSwapEarly
	}
	before := *named
	before.Nodes = c.Region(swap.Region).NodesAt(swap.Epoch - 1)
	switch {
	case before.Nodes == nil, named.Spare(swap.Spare) == nil:
		return nil, ErrSwapEarly
	case before.Node(swap.Dead) == nil:
		return nil, fmt.Errorf("%s has no node %d", named.Name, swap.Dead)
	case before.Node(swap.Spare) != nil:
		return nil, fmt.Errorf("spare %d of %s is in service already", swap.Spare, named.Name)
	}
	return &before, nil
}

// namedBefore returns the trustees' last entry for a region before an epoch, or nil.
func (c *Charter) namedBefore(region RegionID, epoch uint32) *Region {
	for past := range c.Named().History() {
		if entry := past.Region(region); entry == nil || entry.Epoch < epoch {
			return entry
		}
	}
	return nil
}

// A heldSwap has no document while it is only assumed.
type heldSwap struct {
	Swap
	document []byte
}

func (c *Charter) heldSwap(region RegionID, epoch uint32) *heldSwap {
	return find(c.swaps, func(held *heldSwap) bool { return held.Region == region && held.Epoch == epoch })
}

func (c *Charter) withSwap(added heldSwap) *Charter {
	order := func(a, b heldSwap) int { return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Epoch, b.Epoch)) }
	swaps := slices.DeleteFunc(slices.Clone(c.swaps), func(held heldSwap) bool { return order(held, added) == 0 })
	swaps = append(swaps, added)
	slices.SortFunc(swaps, order)
	return c.Named().withSwaps(swaps)
}

// withSwaps lays checked swaps, in order, over a charter that has none.
func (c *Charter) withSwaps(swaps []heldSwap) *Charter {
	if len(swaps) == 0 {
		return c
	}
	swapped := *c
	swapped.named, swapped.swaps, swapped.Regions = c, swaps, slices.Clone(c.Regions)
	for _, swap := range swaps {
		swapped.Region(swap.Region).seat(swap.Swap, c.namedBefore(swap.Region, swap.Epoch).Spare(swap.Spare))
	}
	return &swapped
}

// seat leaves the other nodes in their places, by which clients name them.
func (r *Region) seat(swap Swap, spare *Node) {
	nodes := slices.Clone(r.NodesAt(swap.Epoch - 1))
	*(&Region{Nodes: nodes}).Node(swap.Dead) = *spare
	r.Past = slices.Clone(r.Past)
	if swap.Epoch < r.Epoch {
		r.Past[swap.Epoch] = nodes
		return
	}
	r.Past = append(r.Past, r.Nodes)
	r.Epoch, r.Nodes = swap.Epoch, nodes
	r.Spares = slices.DeleteFunc(slices.Clone(r.Spares), func(idle Node) bool { return idle.ID == swap.Spare })
}
