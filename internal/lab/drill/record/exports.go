package record

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// An ExportID is an export's place in its stream. The zero value is none.
type ExportID struct {
	Source, Destination charter.RegionID
	Index               uint64
}

func (id ExportID) String() string {
	return fmt.Sprintf("%d-%d-%d", id.Source, id.Destination, id.Index)
}

// An ExportRead is an export as its payer saw it.
type ExportRead struct {
	Call
	ID     ExportID
	Payee  Account
	Amount charter.Amount
	State  State
	// Final is as for an AccountRead.
	Final bool
}

// A State is how far the source knows an export to have come.
type State uint8

const (
	// Missing means that the source denied knowing of it.
	Missing State = iota
	Pending
	Imported
	Refunded
)

func (s State) String() string { return [...]string{"missing", "pending", "imported", "refunded"}[s] }

// A Backlog is the stream of a region that the drill plays itself: the export
// at index i pays Amounts[i] from Payers[i] to Payees[i], and must meet Fates[i].
type Backlog struct {
	Source, Destination charter.RegionID
	// Offered is when the first of it was handed over.
	Offered Time
	Payers  []charter.AccountID
	Payees  []charter.AccountID
	Amounts []charter.Amount
	Fates   []Fate
	// Memos is empty if no export has one.
	Memos []Memo
}

// A Fate is what the destination must decide.
type Fate uint8

const (
	// Either is the fate of an export that races its cancel.
	Either Fate = iota
	MustImport
	MustRefuse
)

// An Outcome is a run of a backlog's indexes, as the destination certified it.
// Each control record is added once, however often it was carried.
type Outcome struct {
	Source, Destination charter.RegionID
	First, Count        uint64
	Imported            bool
}

// An Expectation fixes the fate of a member's export, where the drill arranged
// the deliveries so that only one is right.
type Expectation struct {
	Export ExportID
	Fate   Fate
}
