package audit_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Release 0.3 compiles this file too, to make the saved beginnings.

// endOfLosses follows the runbook, and returns what each account then holds and owes.
func endOfLosses(t *testing.T, network *ledgertest.Network) (sums []int64) {
	d := &disaster{T: t, Network: network, skerry: network.Ledgers[0], holm: network.Ledgers[1]}
	d.loop(approveAll)
	for _, region := range d.Ledgers {
		for id := charter.Treasury; region.Exists(id); id++ {
			sums = append(sums, int64(region.Balance(id)), int64(region.View.Debt(id)))
		}
	}
	return sums
}

// carrying is a story in which Ada has a purse of level 1, and the regions hear of a switch at different times.
type carrying struct {
	*disaster
	old        ledgertest.Member
	switchOver []byte
	mayStay    charter.Amount // abroad, since no recall has asked for it
}

func (c *carrying) move(move string) {
	c.Now += 1000
	verb, at, _ := strings.Cut(move, ":")
	from, to := c.skerry, c.holm
	if at == "2" {
		from, to = to, from
	}
	switch verb {
	case "load":
		if carriedOut(c.ada, order.LoadPurse{Region: 2, Amount: 7}) {
			c.mayStay += 7
		}
	case "ask":
		c.ada.Order(order.SendHome{Region: 2})
		c.mayStay = 0
	case "top-up":
		c.ada.Order(order.Standing{Region: 2, Cap: 5, Low: 45, High: 45})
		c.mayStay += 5
	case "device":
		c.ada.Order(order.AddKey{Key: c.Secret("device", c.Now).Key()})
	case "spend":
		c.spends(c.ada.In(c.holm), 3)
	case "gift":
		c.cai.Pay(c.old, 2)
		c.mayStay += 2
	case "switch":
		from.Unload([][]byte{c.switchOver})
	case "control":
		to.Unload(from.Load(to, certificate.Controls))
	case "exports":
		to.Unload(from.Load(to, certificate.Exports))
	case "restart":
		c.announce(c.switchOver)
		c.announce(c.NewGeneration(charter.RegionID(1 + c.Now/1000%2)))
		if c.skerry.Level() > charter.Level3 {
			c.skerry.AsTrustees(order.Reconcile{Reconciled: c.plan(c.skerry).Unreconciled}) // Or she could load nothing more.
		}
	}
	from.Restart(from.Books)
}

func (d *disaster) payByTheFirstWalletAndRefund(refund charter.Amount) {
	for _, stall := range []ledgertest.Member{d.ben, d.cai} {
		d.ada.Pay(stall, 15) // Its refund must not count for the sale.
		d.Settle()
		d.refundNewest(stall, 15)
		old, _ := d.twoPhones(stall.Address())
		old()
		d.refundNewest(stall, refund)
	}
}

func (d *disaster) refundNewest(stall ledgertest.Member, amount charter.Amount) {
	d.Helper()
	if got := stall.Order(order.Refund{Posting: stall.Region.Books.Posted(stall.Account), Amount: amount}).Refusal; got != ledger.Accepted {
		d.Fatalf("the refund got %s", got.Code())
	}
	d.Settle()
}
