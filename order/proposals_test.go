package order_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAProposalHoldsOnlyWhatOneSignatureCannotPay(t *testing.T) {
	sound := order.Order{Network: charter.NetworkID{1}, Region: 1, ID: order.ID{15: 1}.AsDraft(order.KindPay), NotAfter: 9, Body: payment}
	for name, c := range map[string]struct {
		change func(*order.Order)
		fit    bool
	}{
		"another payment":    {func(o *order.Order) {}, true},
		"an ordinary id":     {func(o *order.Order) { o.ID = order.NewID() }, false},
		"the first one's":    {func(o *order.Order) { o.ID = sound.ID }, false},
		"no deadline":        {func(o *order.Order) { o.NotAfter = 0 }, false},
		"another region's":   {func(o *order.Order) { o.Region = 2 }, false},
		"a member's":         {func(o *order.Order) { o.Account = 7 }, false},
		"a recovery":         {func(o *order.Order) { o.ID, o.Body = o.ID.AsDraft(order.KindRecover), order.Recover{Account: 7} }, false},
		"a total that wraps": {func(o *order.Order) { o.Body = order.Pay{To: payment.To, Amount: charter.MaxAmount} }, false},
	} {
		second := sound
		second.ID[15]++
		c.change(&second)
		var proposal order.Propose
		for _, o := range []order.Order{sound, second} {
			signed, err := o.Sign(alice)
			if err != nil {
				t.Fatal(err)
			}
			proposal.Orders = signed.Append(proposal.Orders)
		}
		if drafts, err := proposal.Drafts(sound.Network, 1); (err == nil) != c.fit || (len(drafts) == 2) != c.fit {
			t.Errorf("%s: %d drafts, %v", name, len(drafts), err)
		}
	}
}
