package client

import "kestrelsound.coop/islandline/charter"

// A Meaning says what a line's money was for. The region works it out, so that no program need guess from a memo.
type Meaning struct {
	Purpose    string     `json:"purpose,omitempty" enum:"payment,request,refund,return,load,homecoming,own,adjustment,correction" doc:"What the money was for. Absent on an event or an issue, and perhaps on an incomplete line"`
	Sale       string     `json:"sale,omitempty" doc:"The reference that ends a payment's memo. The payer writes that, so check the amount too"`
	About      About      `json:"about,omitzero" required:"false" doc:"The payment that a request asks back, that a refund received gives back, or that an adjustment between regions settles"`
	Corrects   Correction `json:"corrects,omitzero" required:"false" doc:"The export that a corrected line books. The line's purpose is that export's"`
	Incomplete bool       `json:"incomplete,omitempty" doc:"Set if the node lacks the volume that tells the line's purpose, about or refunds. That takes a line from before level 4, or the refund of one"`
}

// The purposes of a line.
const (
	PurposePayment    = "payment"
	PurposeRequest    = "request" // the least amount, which asks for a mistaken payment back
	PurposeRefund     = "refund"
	PurposeReturn     = "return" // a refund that answers a request
	PurposeLoad       = "load"   // of a purse, or its top-up
	PurposeHomecoming = "homecoming"
	PurposeOwn        = "own"        // a payment between a purse and its own home account
	PurposeAdjustment = "adjustment" // the trustees settle a case
	PurposeCorrection = "correction" // any other corrected line that books no export of the account's
)

// IsRefund reports whether the line is part of a refund, whether or not that was asked for.
func (m Meaning) IsRefund() bool { return m.Purpose == PurposeRefund || m.Purpose == PurposeReturn }

// GivesBack reports whether the line counts in what has been given back of a payment. An adjustment may undo a refund.
func (m Meaning) GivesBack() bool {
	return m.IsRefund() || m.Purpose == PurposeAdjustment && m.About.Payment != ""
}

// An About names a payment between a line's two accounts, as both can.
type About struct {
	Payment string         `json:"payment" doc:"Its export, or else its order. That is followed by /n if n later rows of the order paid the same payee the same sum"`
	Amount  charter.Amount `json:"amount,omitempty" doc:"Its whole amount. That of an export may be absent"`
}

// A Correction names the export that a corrected line books.
type Correction struct {
	Export       ExportID `json:"export"`
	Counterparty string   `json:"counterparty" doc:"Its other end"`
}
