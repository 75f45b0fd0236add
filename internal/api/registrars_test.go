package api_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestNoReceiptShowsARegistrarTheTreasurysBalance(t *testing.T) {
	r := start(t)
	r.give(alice, order.Pay{To: r.at(charter.Treasury), Amount: 7})
	for _, body := range []order.Body{
		order.Open{Members: []order.Member{{Key: r.Network.Secret("eve").Key(), Name: "Eve"}}},
		order.SetBudget{Account: bob, Times: 1},
		order.SetBudget{Account: 99, Times: 1}, // It is refused.
	} {
		o := order.Order{Network: r.Network.Charter.Network, Region: 1, ID: order.NewID(), Body: body}
		signed := must(o.Sign(r.officers.Registrars[0]))(t)
		for _, answer := range []string{"the first answer", "its replay"} {
			receipt, err := r.client.As(r.officers.Registrars[0]).Submit(r.ctx, signed)
			if refusal, is := errors.AsType[*client.Problem](err); is && refusal.Receipt != nil {
				receipt = *refusal.Receipt
			} else if err != nil {
				t.Fatal(err)
			}
			if receipt.Balance != 0 || !receipt.BalanceWithheld {
				t.Errorf("%s to %+v is %+v", answer, body, receipt)
			}
		}
	}

	paid := must(r.client.As(r.officers.Treasurer).Send(r.ctx, charter.Treasury, order.NewID(), order.Pay{To: r.at(alice), Amount: 1}))(t)
	if paid.Balance == 0 || paid.BalanceWithheld {
		t.Errorf("the treasurer's receipt is %+v", paid)
	}
}
