package client

import (
	"context"
	"net/url"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// CodeAlreadyRun refuses a payroll's order that has gone stale. Another may have paid its rows.
const CodeAlreadyRun Code = "already_run"

// A RunPage has some of the payments of one payroll. See [order.PayRun].
type RunPage struct {
	Now      charter.Time `json:"now"`
	Since    charter.Time `json:"since,omitempty" doc:"When the region activated runs. Left out if it has always had them"`
	Began    charter.Time `json:"began,omitempty" doc:"Left out if the run has paid nothing"`
	Follows  uint64       `json:"follows" doc:"What the account's next pay_run must state. Take it from the first page"`
	Orders   []RunOrder   `json:"orders,omitempty" doc:"On the first page, up to 1,000 of the account's orders in any run, newest first"`
	Payments []RunPayment `json:"payments"`
	Hidden   bool         `json:"hidden,omitempty" doc:"Some payments are left out, since they are those of a replaced purse that this key may not read"`
	Next     string       `json:"next,omitempty" doc:"Unless it is left out, ask again with this as from"`
}

// A RunOrder is an order that paid or proposed some rows of a run.
type RunOrder struct {
	ID   order.ID     `json:"id"`
	Run  string       `json:"run"`
	Time charter.Time `json:"time,omitempty"`
}

// A RunPayment is one row that a run has sent.
type RunPayment struct {
	To       string         `json:"to"`
	Amount   charter.Amount `json:"amount"`
	Memo     string         `json:"memo,omitempty"`
	Time     charter.Time   `json:"time"`
	State    string         `json:"state" enum:"paid,on_its_way,returned,refunded" doc:"returned: its region refused it. refunded: the payer cancelled it, or the payee gave all of it back"`
	Held     bool           `json:"held,omitempty" doc:"It is on its way, and was held by its region's cap on inflow when last heard"`
	Refunded charter.Amount `json:"refunded,omitempty" doc:"What the payee has given back"`
}

// Run reads one page of an account's run. The first is from "".
func (c *Client) Run(ctx context.Context, account charter.AccountID, name, from string) (RunPage, error) {
	return fetchJSON[RunPage](ctx, c, get(c.accountPath(account)+"/run?"+url.Values{"name": {name}, "from": {from}}.Encode()))
}
