package client

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// A Proposal is some of a treasury's spending that one treasurer has signed, and left for a second officer. See [order.Propose].
type Proposal struct {
	Number   uint64          `json:"number"`
	Title    string          `json:"title" doc:"The proposer's own words"`
	By       charter.Key     `json:"by"`
	Made     charter.Time    `json:"made"`
	State    string          `json:"state" enum:"waiting,approved,declined,refused,lapsed,unknown,mixed" doc:"It is waiting while any of its orders is, and mixed if they ended in different ways"`
	Payments int             `json:"payments"`
	Total    charter.Amount  `json:"total" doc:"A standing allowance counts as its cap"`
	Waiting  charter.Amount  `json:"waiting" doc:"The part of the total that still waits"`
	Obstacle string          `json:"obstacle,omitempty" doc:"Why an approval would be refused now, which is final. Left out of a list"`
	Orders   []ProposedOrder `json:"orders,omitempty" doc:"Left out of a list"`
}

// The states of a proposed order.
const (
	ProposalWaiting  = "waiting"
	ProposalApproved = "approved"
	ProposalDeclined = "declined"
	ProposalRefused  = "refused" // It was approved, and could not be carried out.
	ProposalLapsed   = "lapsed"
	ProposalUnknown  = "unknown" // It pays another region, and a restore may have forgotten its approval.
)

// NotItsTurn is the one obstacle that ends as the proposals before it are approved.
const NotItsTurn = "an earlier proposal of the same payroll must be approved first"

// A ProposedOrder is one order of a proposal.
type ProposedOrder struct {
	Order    []byte            `json:"order" doc:"As signed. To approve it, add a signature and send it. To decline it, send it as it is"`
	Kind     string            `json:"kind" enum:"pay,pay_many,pay_run,refund,standing"`
	State    string            `json:"state" enum:"waiting,approved,declined,refused,lapsed,unknown" doc:"lapsed: it has expired, the region has been restarted, or another order took its id, paid its rows or changed its allowance. unknown: it pays another region, and a restore may have forgotten its approval"`
	Refusal  string            `json:"refusal,omitempty" doc:"Why it was refused, in words"`
	Payments []ProposedPayment `json:"payments"`
}

// A ProposedPayment is what one payee would get.
type ProposedPayment struct {
	To     string         `json:"to"`
	Name   string         `json:"name,omitempty" doc:"Known only for an account of this region"`
	Amount charter.Amount `json:"amount"`
	Memo   string         `json:"memo,omitempty"`
	State  string         `json:"state,omitempty" enum:"paid,on_its_way,returned,refunded" doc:"What has become of it, once it is approved. returned: another region refused it. refunded: it was cancelled or given back"`
	Held   bool           `json:"held,omitempty" doc:"It is on its way, and was held by its region's cap on inflow when last heard"`
	Closed bool           `json:"closed,omitempty" doc:"It has not been paid, and its payee's account is closed"`
}

// A ProposalPage has some of the last seven days' proposals, newest first.
type ProposalPage struct {
	Proposals []Proposal `json:"proposals"`
	More      bool       `json:"more" doc:"Ask again with the last number as before"`
}

// Proposals reads, for a treasurer or a registrar, the page that follows a number. Zero gives the first.
func (c *Client) Proposals(ctx context.Context, before uint64) (ProposalPage, error) {
	return fetchJSON[ProposalPage](ctx, c, get(fmt.Sprint("/v1/proposals?before=", before)))
}

// Proposal reads one, with its orders.
func (c *Client) Proposal(ctx context.Context, number uint64) (Proposal, error) {
	return fetchJSON[Proposal](ctx, c, get(fmt.Sprint("/v1/proposals/", number)))
}
