package audit

import (
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A Report accounts for the supply.
type Report struct {
	Issued   charter.Amount `json:"issued"`
	Balances charter.Amount `json:"balances"`
	InFlight charter.Amount `json:"in_flight"`
	Loss     charter.Amount `json:"loss"` // booked by the trustees
	// Difference is the supply that none of the three above accounts for. Unless
	// the report is Exact, a missing or stale statement may explain it.
	Difference charter.Amount `json:"difference"`
	// Exact means that every region has a statement, and that together they are
	// a state that the network could have been in at one instant, or else that
	// later statements cover the trade between them: see [Recheck].
	Exact bool `json:"exact"`
	// Settled means that besides, no export was pending anywhere when the statements were made.
	Settled bool `json:"settled"`

	Regions  []Region  `json:"regions"`
	Flights  []Flight  `json:"flights"`
	Findings []Finding `json:"findings"`
	// Skipped counts the notices that did not verify.
	Skipped int `json:"skipped"`

	// Charter is the one given, with the amendments found among the notices.
	Charter *charter.Charter `json:"-"`
}

// NoteRestored is for a caller who knows what no notice says yet: that a region has been
// restored from a backup, so that its statement is of books which no longer exist.
func (r *Report) NoteRestored(restored charter.RegionID) {
	for i := range r.Regions {
		if r.Regions[i].ID == restored && !r.Regions[i].Missing {
			r.Regions[i].Stale = true
		}
	}
	r.Exact = false
	r.Settled = false
}

// A Region is what one region's newest statement says.
type Region struct {
	ID       charter.RegionID `json:"id"`
	Name     string           `json:"name"`
	Made     charter.Time     `json:"made"`
	Issued   charter.Amount   `json:"issued"`
	Balances charter.Amount   `json:"balances"`
	Pending  charter.Amount   `json:"pending"`
	// Stranded is the part of Pending left from before its streams began afresh.
	Stranded charter.Amount `json:"stranded"`
	Missing  bool           `json:"missing"`
	// Stale means that another region knows of something this one did later, or that it has been restored since.
	Stale bool `json:"stale"`

	// Statement is the statement itself, unless it is Missing.
	Statement *certificate.Statement `json:"-"`
}

// A Flight is the exports from one region that another has not imported. That
// is less than the source has pending, which includes those it has yet to hear of.
// After a [Recheck] it is negative if more was imported since the source's statement.
type Flight struct {
	Source      charter.RegionID `json:"source"`
	Destination charter.RegionID `json:"destination"`
	Count       int64            `json:"count"`
	Value       charter.Amount   `json:"value"`
}

// A Finding is something that no delay or lost drive can explain.
type Finding struct {
	Code   Code             `json:"code"`
	Region charter.RegionID `json:"region"` // where to look first; zero for the whole network
	Text   string           `json:"text"`
}

// A Code is the stable name of a kind of finding.
type Code string

// The kinds of finding.
const (
	Unbalanced        Code = "unbalanced"         // a region's own figures disagree
	DecidedTwice      Code = "decided_twice"      // an export was credited twice, or credited and refused
	NeverExported     Code = "never_exported"     // a credit matches no export
	NeverRefused      Code = "never_refused"      // a refund matches no refusal
	NeverImported     Code = "never_imported"     // an export was closed as delivered, and was not
	Unsettled         Code = "unsettled"          // an outcome arrived and was not acted on
	Halted            Code = "halted"             // a stream has forked
	TwoStatements     Code = "two_statements"     // a region signed two under one number
	CharterForked     Code = "charter_forked"     // the trustees signed two amendments of one number
	BadSwap           Code = "bad_swap"           // a region signed two swaps for one epoch, or its books hold one that the charter does not allow
	UnbookedLoss      Code = "unbooked_loss"      // a restore lost or doubled value
	ForgedOrder       Code = "forged_order"       // an order lacks its signer's signature
	ForgedCargo       Code = "forged_cargo"       // an archived slice does not verify
	UnorderedEntry    Code = "unordered_entry"    // money moved otherwise than an order said
	UsedTwice         Code = "used_twice"         // an id, an issue number, an invitation or a correction was
	ForbiddenOrder    Code = "forbidden_order"    // an order was carried out that had to be refused
	UndeservedRefusal Code = "undeserved_refusal" // an order was refused for a reason that did not hold
	BeyondCap         Code = "beyond_cap"         // more was credited from a region than its cap allowed
	ForgedAccount     Code = "forged_account"     // an account, or a key or state of one, that nobody signed for
	NotAsStated       Code = "not_as_stated"      // the history is not that of the region's signed statement
)

// maxFindings keeps a wrecked ledger's report readable.
const maxFindings = 100

type findings []Finding

func (f *findings) add(code Code, region charter.RegionID, format string, args ...any) {
	if len(*f) < maxFindings {
		*f = append(*f, Finding{code, region, fmt.Sprintf(format, args...)})
	}
}
