package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// exchangeState is what the exchange with other regions keeps in memory.
type exchangeState struct {
	peers []*peer // ascending by region
	pool  Entropy // see AddEntropy
	sent  uint64  // see Sent

	pendingTotals map[charter.AccountID]*pendingTotal // of those who have exported since Open
	unsavedTotals []*pendingTotal

	ownSwaps  []charter.Swap
	recalling bool // only during [Ledger.Recall]

	archive  archive
	pieces   pieceFinder
	subtrees []rememberedSubtree
	blocks   []rememberedBlock

	// The rest serves the entry that is being applied.
	exhibits    Exhibits
	needed      []uint64 // see need
	verifier    certificate.Verifier
	slice       certificate.Slice // the buffers of its slice
	imported    Posting
	importedOwn bool // the payer of that line is its own account's purse
	imports     Imports
	payeeSlots  []uint32 // of the run being decided
	oneByOne    bool     // only a test sets it, to compare creditOrdinary with decideOne
}

func newExchangeState() exchangeState {
	return exchangeState{pendingTotals: map[charter.AccountID]*pendingTotal{}}
}
