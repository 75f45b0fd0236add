package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// A PayeeList names accounts of the region that is asked.
type PayeeList struct {
	Accounts []charter.AccountID `json:"accounts,omitempty" maxItems:"1000" doc:"Their numbers, as in the middle of an address"`
}

// Payees is [Client.Payee] for a treasurer or a registrar, and for up to [MaxPage] accounts. It gives no addresses.
// The answers are in the same order, and the state is empty where there is no such account.
func (c *Client) Payees(ctx context.Context, accounts []charter.AccountID) ([]Payee, error) {
	asking := postJSON("/v1/payees", PayeeList{accounts})
	asking.changes = false
	payees, err := fetchJSON[[]Payee](ctx, c, asking)
	if err == nil && len(payees) != len(accounts) {
		return nil, NewProblem(CodeUnavailable, "the node answered for other accounts than were asked")
	}
	return payees, err
}
