package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// PaymentCode signs a payment with the key given to As, for a till to send. It uses no
// network. Whoever holds the code can have it paid until notAfter, by the region's time,
// and is never told the balance.
//
// Only [Client.Order] tells the payer what became of it. That notAfter has passed does
// not: the till may have sent it in time.
func (c *Client) PaymentCode(account charter.AccountID, id order.ID, pay order.Pay, notAfter charter.Time) (string, error) {
	if c.signer == nil {
		return "", because(CodeBadSignature, order.ErrSignature)
	}
	signed, err := order.Order{
		Network: c.charter.Network, Region: c.region, Generation: c.charter.Region(c.region).Generation,
		Account: account, ID: id, NotAfter: notAfter, Relayed: true, Body: pay,
	}.Sign(c.signer.secret)
	if err != nil {
		return "", because(CodeMalformed, err)
	}
	return signed.Code(), nil
}

// Relay is a till's side of PaymentCode. It submits a scanned code, but only if that pays
// exactly the sale, so the sale is paid if the error is nil. Each sale needs a memo of its
// own, from [order.NewSaleMemo].
func (c *Client) Relay(ctx context.Context, code string, sale order.Pay) (Receipt, error) {
	signed, err := order.ParseCode(code)
	if err == nil {
		err = signed.CheckPays(sale)
	}
	if err != nil {
		return Receipt{}, because(CodeMalformed, err)
	}
	return c.Submit(ctx, signed)
}
