package client

import (
	"maps"
	"net/http"
	"slices"
)

// A Code names a problem for programs, and never changes its meaning. The
// OpenAPI document lists them all.
type Code string

// The commonest of the refusals that the ledger records.
const (
	CodeInsufficientFunds Code = "insufficient_funds"
	CodeUnknownPayee      Code = "unknown_payee"
	CodeExpired           Code = "expired"
	CodeSuperseded        Code = "superseded"
	CodeNeedsApproval     Code = "needs_approval"
	CodeAlreadySettled    Code = "already_settled"
)

// The codes of problems that leave no record, and so leave an order's id unused.
const (
	CodeMalformed      Code = "malformed"
	CodeTooLarge       Code = "too_large"
	CodeBadAddress     Code = "bad_address"
	CodeBadSignature   Code = "bad_signature"
	CodeIDConflict     Code = "id_conflict"
	CodeInvitationUsed Code = "invitation_used"
	CodeNoPass         Code = "no_pass"
	CodeBadPass        Code = "bad_pass"

	CodeTooNew           Code = "too_new"
	CodeWrongNetwork     Code = "wrong_network"
	CodeWrongRegion      Code = "wrong_region"
	CodeNoRegion         Code = "no_region"
	CodeUnknownAccount   Code = "unknown_account"
	CodeNotEntitled      Code = "not_entitled"
	CodeFenced           Code = "fenced"
	CodeUnreconciled     Code = "unreconciled"
	CodeBeforeRestore    Code = "before_restore"
	CodeFutureGeneration Code = "future_generation"
	CodeEraNeeded        Code = "era_needed"
	CodePassExpired      Code = "pass_expired"
	CodeForbidden        Code = "forbidden"
	CodeInDoubt          Code = "in_doubt"
	CodeNotFound         Code = "not_found"
	CodeStaleCursor      Code = "stale_cursor"
	CodeBadCargo         Code = "bad_cargo"
	CodeCannot           Code = "cannot"

	CodeBusy        Code = "busy"        // a queue is full
	CodeUnavailable Code = "unavailable" // the node cannot be reached, or cannot reach its region
	CodeDiskFull    Code = "disk_full"   // the region takes no new orders until an operator makes room
	CodeOverBudget  Code = "over_budget" // the signing key has written too much lately, and must wait
	CodeUnknown     Code = "unknown"
	CodeNotCopied   Code = "not_copied" // an order that takes a right away is in force, but a restore would undo it
)

type meaning struct {
	answer Answer
	status int
}

// meanings is the one place that says which answer a code carries. A code is
// Refused only if nothing that happens later can make the same bytes succeed.
// Beside each of the others is what can.
var meanings = map[Code]meaning{
	// The fault is in the bytes.
	CodeMalformed:    {Refused, http.StatusBadRequest},
	CodeTooLarge:     {Refused, http.StatusRequestEntityTooLarge},
	CodeBadAddress:   {Refused, http.StatusBadRequest},
	CodeBadSignature: {Refused, http.StatusForbidden},
	CodeNoPass:       {Refused, http.StatusUnauthorized},
	CodeBadPass:      {Refused, http.StatusUnauthorized},
	// Another order's receipt holds the id for ever.
	CodeIDConflict:     {Refused, http.StatusConflict},
	CodeInvitationUsed: {Refused, http.StatusConflict},

	CodeTooNew:           {NotNow, http.StatusBadRequest},          // The node is upgraded, or another already is.
	CodeWrongNetwork:     {NotNow, http.StatusUnprocessableEntity}, // It is sent where it was meant to go.
	CodeWrongRegion:      {NotNow, http.StatusUnprocessableEntity}, // The same.
	CodeNoRegion:         {NotNow, http.StatusBadRequest},          // An amendment adds the region.
	CodeUnknownAccount:   {NotNow, http.StatusUnprocessableEntity}, // The account is opened.
	CodeNotEntitled:      {NotNow, http.StatusForbidden},           // The key is added, or its holder appointed.
	CodeFenced:           {NotNow, http.StatusConflict},            // The trustees lift the fence, or an operator reopens the region.
	CodeUnreconciled:     {NotNow, http.StatusConflict},            // The trustees reconcile the trade with that region.
	CodeBeforeRestore:    {NotNow, http.StatusConflict},            // A better backup shows that it was applied.
	CodeEraNeeded:        {NotNow, http.StatusConflict},            // It is signed again with the era, and is the same order.
	CodeFutureGeneration: {NotNow, http.StatusConflict},            // The amendment that restarts the region arrives.
	CodePassExpired:      {NotNow, http.StatusUnauthorized},        // A clock is put right.
	CodeForbidden:        {NotNow, http.StatusForbidden},           // The key is added.
	CodeInDoubt:          {NotNow, http.StatusConflict},            // The purse's home restates its keys.
	CodeNotFound:         {NotNow, http.StatusNotFound},            // The order is decided, or the account opened.
	CodeStaleCursor:      {NotNow, http.StatusGone},                // Another backup is restored, from before the restart.
	CodeBadCargo:         {NotNow, http.StatusUnprocessableEntity}, // The amendment that names its signers arrives.
	CodeCannot:           {NotNow, http.StatusConflict},            // The node's state changes.

	CodeBusy:        {Busy, http.StatusTooManyRequests},
	CodeUnavailable: {Busy, http.StatusServiceUnavailable},
	CodeDiskFull:    {Busy, http.StatusInsufficientStorage},
	CodeOverBudget:  {Busy, http.StatusTooManyRequests},
	CodeUnknown:     {Unknown, http.StatusGatewayTimeout},
	CodeNotCopied:   {Unknown, http.StatusGatewayTimeout},
}

// recorded is the meaning of every other code: the ledger's own refusals, whose
// receipts it keeps and replays.
var recorded = meaning{Refused, http.StatusUnprocessableEntity}

// Codes lists every code but those of the refusals that come with a receipt.
func Codes() []Code { return slices.Sorted(maps.Keys(meanings)) }

// Answer returns the answer that a node gives with this code.
func (c Code) Answer() Answer { return c.meaning().answer }

func (c Code) status() int { return c.meaning().status }

func (c Code) meaning() meaning {
	if listed, ok := meanings[c]; ok {
		return listed
	}
	return recorded
}
