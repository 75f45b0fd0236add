package node

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// Restored books take their own region's swaps from the homes, as they do amendments, since the machines that
// are left may be spares.

// ownSwaps returns the signed swaps of the node's own region. Those of others come again with their cargo.
func (c Config) ownSwaps() [][]byte {
	return slices.DeleteFunc(slices.Clone(c.Swaps), func(document []byte) bool {
		swap, err := charter.ReadSwap(document)
		return err != nil || swap.Region != c.Region
	})
}

// caughtUp returns the charter that [ledger.Ledger.Recall] will leave in books that hold one, and have decided some swaps.
func (c Config) caughtUp(held *charter.Charter, decided []charter.Swap, lacking [][]byte) (*charter.Charter, error) {
	recallSwaps := func() {
		held = held.WithSwaps(c.ownSwaps())
		decided = slices.Concat(decided, held.StandingSwaps(c.Region))
	}
	recallSwaps()
	for _, amendment := range lacking {
		var err error
		if held, err = held.Amend(amendment); err != nil {
			return nil, err
		}
		recallSwaps()
	}
	return held.AssumeCrossed(c.Region, decided), nil
}
