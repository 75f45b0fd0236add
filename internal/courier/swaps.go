package courier

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// Swaps travel as amendments do: a caller begins by sending those that the other end lacks, even to a stranger.

// An edition tells a ledger's charter from each that it held before.
type edition struct {
	amendments uint64
	swaps      int
}

func editionOf(network *charter.Charter) edition {
	return edition{network.Number, len(network.SignedSwaps())}
}

// A swapMark stands for a swap's text, so that a rival is sent too.
type swapMark uint32

func markOf(swap ledger.Notice) swapMark { return swapMark(swap.Digest) }

func marksOf(network *charter.Charter) (marks []swapMark) {
	for _, document := range network.SignedSwaps() {
		swap, _ := charter.ReadSwap(document) // The charter has verified it.
		marks = append(marks, swapMark(ledger.DigestOf(swap)))
	}
	return marks
}

// isMisfitSwap reports whether a swap was turned away as a rival, or as of another branch. The next may still be the one that is needed.
func isMisfitSwap(notice []byte, err error) bool {
	return charter.IsSwap(notice) && errors.Is(err, replica.ErrBadCargo)
}
