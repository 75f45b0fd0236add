package node

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// Restored books take their own region's swaps from the homes, as they do amendments, since the machines that
// are left may be spares. Each swap is taken as early as it can be, so that an amendment which crossed it does so again.

// ownSwaps returns the signed swaps of the node's own region. Those of others come again with their cargo.
func (c Config) ownSwaps() [][]byte {
	return slices.DeleteFunc(slices.Clone(c.Swaps), func(document []byte) bool {
		swap, err := charter.ReadSwap(document)
		return err != nil || swap.Region != c.Region
	})
}

// catchUpBooks gives books the amendments that they lack, and the swaps.
func (c Config) catchUpBooks(l *ledger.Ledger, lacking [][]byte) error {
	for i := 0; ; i++ {
		for _, swap := range c.ownSwaps() {
			_ = l.RecallSwap(swap) // It may be held, or wait for an amendment. The books' own word stands against a rival.
		}
		if i == len(lacking) {
			return nil
		}
		if err := replica.AmendOffline(l, lacking[i]); err != nil {
			return err
		}
	}
}

// caughtUp returns the charter that catchUpBooks will leave in books that hold one, and have decided some swaps.
func (c Config) caughtUp(held *charter.Charter, decided []charter.Swap, lacking [][]byte) (*charter.Charter, error) {
	for _, amendment := range lacking {
		before := held.WithSwaps(c.ownSwaps())
		amended, err := before.Amend(amendment)
		if err != nil {
			return nil, err
		}
		decided = slices.Concat(decided, before.StandingSwaps(c.Region))
		held = amended.AssumeCrossed(c.Region, decided)
	}
	return held.WithSwaps(c.ownSwaps()), nil
}
