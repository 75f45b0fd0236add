package client

import (
	"context"
	"encoding/json"
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const paymentsPath = "/v1/payments"

// A Payment is a signed order to pay, written so that people can read it.
type Payment struct {
	Network    charter.NetworkID `json:"network,omitzero" required:"false" doc:"The default is this node's"`
	From       string            `json:"from" example:"skerry-1042-7kq2"`
	To         string            `json:"to" doc:"In this region or any other"`
	Amount     charter.Amount    `json:"amount" minimum:"1" doc:"In minor units"`
	ID         order.ID          `json:"id" doc:"Chosen by the payer. Sending the same payment under it again is always safe"`
	Memo       string            `json:"memo,omitempty" doc:"At most 140 bytes"`
	NotAfter   charter.Time      `json:"not_after,omitempty" doc:"The last time at which it may be applied"`
	Era        order.Era         `json:"era,omitempty" doc:"From the Region-Era header. With it, the payment also expires if the region's time goes back. It needs not_after"`
	Relayed    bool              `json:"relayed,omitempty" doc:"It was signed for another to send, and no answer to it gives the balance. It needs not_after"`
	DeliverBy  charter.Time      `json:"deliver_by,omitempty" doc:"Another region refuses it if it arrives later"`
	Generation uint32            `json:"generation,omitempty" doc:"That of the payer's region, from /v1/charter"`
	Key        charter.Key       `json:"key"`
	Signature  charter.Signature `json:"signature" doc:"Ed25519, of: the line 'islandline order v1' with its newline; the network (16 bytes); the payer's region id (2) and account number (4); id (16); era (2); not_after (6); the byte 1, or 11 if relayed; the payee's region id (2) and account number (4); amount (8); deliver_by (8); the memo's length as a varint; the memo; unless it is 0, generation (4). Numbers are big-endian, an absent time or era is 0, and /v1/charter has the ids"`
}

// A Receipt is the ledger's one decision on an order. It is durable, and the
// same through every node for ever.
type Receipt struct {
	ID       order.ID       `json:"id"`
	Refusal  Code           `json:"refusal,omitempty" doc:"Absent if the order took effect"`
	Time     charter.Time   `json:"time"`
	Balance  charter.Amount `json:"balance" required:"false" doc:"Of the ordering account, just after the decision. Absent if it is withheld"`
	Export   *ExportID      `json:"export,omitempty" doc:"If value left for another region"`
	Opened   string         `json:"opened,omitempty" doc:"The first of the accounts opened, whose numbers are consecutive"`
	Replayed bool           `json:"replayed,omitempty" doc:"The order had been decided before"`

	Collected  uint16 `json:"collected,omitempty" doc:"How many rows a collect took. The answer to a batch leaves it out"`
	Suspension uint32 `json:"suspension,omitempty" doc:"The number of the suspension that a suspend began. Absent if it waits for a second officer, and in the answer to a batch"`

	BalanceWithheld bool `json:"balance_withheld,omitempty" doc:"The sender showed no pass that may know the balance, so none is given. The account's own pass can read the whole receipt"`
}

// MarshalJSON leaves out a balance that is withheld, so that nobody takes it for zero.
func (r Receipt) MarshalJSON() ([]byte, error) {
	type fields Receipt
	if !r.BalanceWithheld {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		Balance *charter.Amount `json:"balance,omitempty"`
	}{fields: fields(r)})
}

// Send signs an order for an account with the key given to As, and any
// cosigners, and submits it. Officers and trustees name the treasury.
//
// A retry never pays again, whatever the charter: it signs for the id's [order.ID.FirstGeneration].
// So a region that has lost history takes an id that is fresh from [order.NewID]. For any other it
// gives the receipt if it has one, and otherwise CodeBeforeRestore: an earlier attempt may have
// been carried out and forgotten. See [Client.InGeneration].
//
// An order about a limit, an allowance or a freeze, or one that gives a mandate, names what the region held when this Client first sent it: see [Client.Seen].
func (c *Client) Send(ctx context.Context, account charter.AccountID, id order.ID, body order.Body, cosigners ...*charter.Secret) (Receipt, error) {
	if c.signer != nil {
		cosigners = append([]*charter.Secret{c.signer.secret}, cosigners...)
	}
	o := order.Order{
		Network: c.charter.Network, Region: c.region, Generation: c.generationFor(id, body),
		Account: account, ID: id, Body: body,
	}
	if err := c.named.name(ctx, c, &o, cosigners); err != nil {
		return Receipt{}, err
	}
	signed, err := o.Sign(cosigners...)
	if err != nil {
		return Receipt{}, because(CodeMalformed, err)
	}
	receipt, err := c.Submit(ctx, signed)
	if receipt.ID == id {
		c.named.forget(&o)
	}
	if problem, ok := errors.AsType[*Problem](err); ok && problem.Code == CodeBeforeRestore && !problem.Corrected {
		problem.Hint = "If this id was ever sent before, ask the payee whether it came. If not, use the newest charter, and a new id or InGeneration."
	}
	return receipt, err
}

func (c *Client) generationFor(id order.ID, body order.Body) uint32 {
	present := c.charter.Region(c.region).Generation
	if c.generation != nil {
		return *c.generation
	}
	if _, enrols := body.(order.Enrol); enrols {
		return present // Its invitation fixes its id, and it should be done again if a restore forgot it.
	}
	return id.FirstGeneration(present, c.made)
}

// Submit sends a signed order until it is decided or ctx ends. If the ledger
// recorded a refusal, the receipt is returned as well as the error. It has the
// balance only if the key given to As is the one that signed.
func (c *Client) Submit(ctx context.Context, signed *order.Signed) (Receipt, error) {
	r := c.orderRequest(signed)
	r.orders = 1
	body, _, problem := c.call(ctx, r)
	if problem != nil {
		result := problem.result()
		return result.Receipt, result.Err
	}
	receipt, err := decode[Receipt](body, true)
	if err == nil && !receipt.shows(signed) {
		return Receipt{}, errNoReceipt
	}
	return receipt, err
}

// shows reports whether the receipt says that this order was applied. A status of 200
// alone does not: something other than a node may have given it.
func (r *Receipt) shows(signed *order.Signed) bool { return r.ID == signed.ID && r.Refusal == "" }

var errNoReceipt = NewProblem(CodeUnknown, "the answer is not a receipt for this order")

// orderRequest uses the readable form for every order that has one.
func (c *Client) orderRequest(signed *order.Signed) *request {
	pay, ok := signed.Body.(order.Pay)
	if !ok || len(signed.Signers) != 1 || signed.Region != c.region || c.charter.Region(pay.To.Region) == nil {
		return post("/v1/orders", signed.Bytes())
	}
	payment := Payment{
		From: c.address(signed.Account), To: c.charter.FormatAddress(pay.To), Amount: pay.Amount,
		ID: signed.ID, Memo: pay.Memo, NotAfter: signed.NotAfter, Era: signed.Era, Relayed: signed.Relayed, DeliverBy: pay.DeliverBy,
		Network: signed.Network, Generation: signed.Generation, Key: signed.Signers[0].Key, Signature: signed.Signers[0].Signature,
	}
	return postJSON(paymentsPath, &payment)
}

// Order returns the receipt of an order, refused or not. CodeNotFound means
// that it has not been decided yet, which is no promise that it never will be.
func (c *Client) Order(ctx context.Context, account charter.AccountID, id order.ID) (Receipt, error) {
	return fetchJSON[Receipt](ctx, c, get(c.accountPath(account)+"/orders/"+id.String()))
}
