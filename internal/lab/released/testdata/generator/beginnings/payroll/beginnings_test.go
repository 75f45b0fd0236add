package payroll_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// payAsLevel2 pays some of a payroll, under an id with that level's mark.
func (o *office) payAsLevel2(shares ...order.Share) {
	part := o.payer.Region.Sign(o.payer.Account, order.PayMany{Shares: shares}).Order
	part.ID = order.NewID().AsPayroll()
	signed, _ := part.Sign(o.payer.Secret)
	o.payer.Region.Submit(signed)
}

func (o *office) share(payee string, amount charter.Amount, memo string) order.Share {
	return order.Share{To: o.members[payee].Account, Amount: amount, Memo: memo}
}

func TestBeginnings(t *testing.T) {
	defer ledgertest.WriteSaved()
	begin := func(name string, story func(o *office)) {
		o := newOffice(t, ledgertest.NewAtLevel2(2))
		story(o)
		o.network.Save(name)
	}
	begin("nothing is paid", func(*office) {})
	begin("Ann and Bo had misspelt wages, with no mark", func(o *office) { o.payer.Order(o.misspelt()) })
	begin("Ann and Cai had misspelt wages, with no mark", func(o *office) {
		o.payer.Order(order.PayMany{Shares: o.misspelt().Shares[:1]})
		o.payer.Order(order.Pay{To: o.members["cai"].Address(), Amount: 29_00, Memo: "Wagse"})
	})
	begin("Ann had 9 as Wagse[net]", func(o *office) { o.payAsLevel2(o.share("ann", 9_00, "Wagse[net]")) })
	for _, label := range []string{"", " [2031-05]"} {
		begin(fmt.Sprint("Bo had his wages 110 days ago, and Ann hers 20 days ago", label), func(o *office) {
			o.payAsLevel2(o.share("bo", 20_00, "Wages [2031-02]"))
			o.network.Now += 90 * day
			o.payAsLevel2(o.share("ann", 10_00, "Wages"+label))
			o.network.Now += 20 * day
		})
	}
	begin("Ann had misspelt wages 8 days ago, and Bo a bonus 4 days ago", func(o *office) {
		for _, share := range []order.Share{o.share("ann", 10_00, "Wagse"), o.share("bo", 7_00, "Bonus")} {
			o.payAsLevel2(share)
			o.network.Now += 4 * day
		}
	})
	begin("Ann had 9 and 1, with a mark", func(o *office) { o.payAsLevel2(o.share("ann", 9_00, "Pay"), o.share("ann", 1_00, "")) })
	begin("Ann had 9 and 1, with no mark", func(o *office) {
		o.payer.Order(order.PayMany{Shares: []order.Share{o.share("ann", 9_00, "Wages"), o.share("ann", 1_00, "")}})
	})
}
