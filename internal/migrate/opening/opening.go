// Package opening defines the files by which a network leaves a release whose store this program cannot read.
//
// That release's exporter writes a node's [Books] and its history, which is a run of each [Record]. All regions'
// Books together give each region an [Opening], and a new founding charter names the hash of each. A region's
// ledger begins from its Opening and that history, and so does its deep audit.
//
// The exporters compile this package inside their own releases, so it may use only what those have.
package opening

import (
	"bytes"
	"encoding/json"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A State is all that a region's rules need of its past, the history itself aside.
type State struct {
	Network      charter.NetworkID
	Region       charter.RegionID
	Node         charter.NodeID // that was exported
	Time         charter.Time   // of the last event
	Issued, Loss charter.Amount
	History      History
	// Restored is the generation that its last restore began. An order of an earlier one may have been paid and forgotten.
	Restored uint32 `json:",omitzero"`
	// Numbering is the generation after which readers' cursors name its history.
	Numbering uint32 `json:",omitzero"`

	Accounts    []Account // by slot
	Purses      []Purse
	Standings   []Standing
	Allowances  []Allowance
	Invitations []Invitation
	Issues      []Issue
	Refunded    []Refunded
	LastOrders  []LastOrder
	Caps        []Cap
}

// An Opening is a State in which every export that was pending has been given one fate.
type Opening struct {
	State
	// Closed are those that their destinations had credited, and those that go back to their payers.
	Closed []Export
	// Resent travel again under new indexes, with no second debit.
	Resent []Export
}

// History names a history file.
type History struct {
	File   Hash   // of all its bytes
	Events uint64 // how many lines and orders it holds
	Hash   Hash   // of their records
}

// An Account is a member's, the treasury or, if it has a Home, a travel purse.
type Account struct {
	ID      charter.AccountID
	Name    string
	Balance charter.Amount // before any export is returned
	Keys    []Key
	Frozen  bool   `json:",omitzero"`
	Closed  bool   `json:",omitzero"`
	Budget  uint16 `json:",omitzero"`

	Home         charter.Address `json:",omitzero"`
	FrozenAtHome bool            `json:",omitzero"`
	// RecalledBefore is the index below which a load must go home again.
	RecalledBefore uint64 `json:",omitzero"`
	// Founders name a purse from the opening on.
	Founders []charter.Key `json:",omitzero"`
}

// A Key is one that an account has, or has revoked.
type Key struct {
	Key      charter.Key
	ReadOnly bool `json:",omitzero"`
	Revoked  bool `json:",omitzero"`
}

// A Purse is a travel purse as its home knows it.
type Purse struct {
	Account  charter.AccountID
	Region   charter.RegionID
	Founders []charter.Key `json:",omitzero"`
	// Recalled is set if its region has yet to hear that it should go home.
	Recalled bool `json:",omitzero"`
}

// A Standing is a standing allowance at the end that pays for it.
type Standing struct {
	Account                 charter.AccountID
	Region                  charter.RegionID
	Cap, Low, High, Granted charter.Amount
	Ended                   bool
	FirstExport             uint64 // grants below this index were made under earlier terms
}

// An Allowance is one at the end that holds the value.
type Allowance struct {
	Holder    charter.AccountID
	From      charter.Address
	Low, High charter.Amount
	Ended     bool
}

// An Invitation is good while one of the registrars who made it serves.
type Invitation struct {
	Key             charter.Key
	Name            string
	Until           charter.Time
	By              []charter.Key
	Withdrawn, Used bool
}

// An Issue has used up its number.
type Issue struct {
	Number uint64
	Amount charter.Amount
}

// Refunded is what has been given back of one payment.
type Refunded struct {
	Payee  charter.AccountID
	Source charter.RegionID
	Number uint64 // the export's index or, if the source is this region, that of the payee's line
	Amount charter.Amount
}

// A LastOrder is the one that the next cap, recovery or thaw of the same subject must name.
type LastOrder struct {
	Kind   order.Kind
	Number uint64
	ID     order.ID
}

// A Cap is one that the trustees have set on the inflow from a region.
type Cap struct {
	Source      charter.RegionID
	Cap, Inflow charter.Amount
}

const openingHeading = "islandline opening v1\n"

// Bytes returns the document whose hash the charter names.
func (o *Opening) Bytes() []byte { return document(openingHeading, o) }

// Parse undoes [Opening.Bytes].
func Parse(raw []byte) (*Opening, error) { return parse[Opening](openingHeading, raw) }

func document(heading string, content any) []byte {
	body, err := json.Marshal(content)
	if err != nil {
		panic(err) // Every field can be marshalled.
	}
	return append([]byte(heading), body...)
}

func parse[Content any](heading string, raw []byte) (*Content, error) {
	body, found := bytes.CutPrefix(raw, []byte(heading))
	if !found {
		return nil, fmt.Errorf("it does not begin %q", heading)
	}
	content := new(Content)
	if err := json.Unmarshal(body, content); err != nil {
		return nil, fmt.Errorf("it is damaged or cut short: %w", err)
	}
	return content, nil
}
