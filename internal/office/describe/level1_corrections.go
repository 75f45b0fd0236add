package describe

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// Until the network has switched, the previous release drafts corrections. Trustees may sign those with this one.

// describeAtLevel1 returns nothing for a remedy that level 2 has too.
func (w *Describer) describeAtLevel1(region charter.RegionID, c order.ExportCorrection) string {
	party := w.describeParty(region, recovery.PartyTo(c))
	switch c.Remedy {
	case order.RepayPurse, order.ChargePurse:
		return w.describeAmends(region, c) + fmt.Sprintf(" It comes after %s to that purse.", Count(c.Index, "such correction"))
	case order.VoidRefund:
		return fmt.Sprintf("Take %s from %s, for export %d-%d-%d, a refund of %s whose payment went back whole. It is no longer held twice.",
			w.Money(c.Due()), party, c.Peer, region, c.Index, w.Money(c.Amount))
	case order.ChargeLoad:
		return fmt.Sprintf("Take %s from %s, out of what came back from its purse, as export %d-%d-%d. The purse owes that, and %s must then credit it.",
			w.Money(c.Amount), party, region, c.Peer, c.Index, w.RegionName(c.Peer))
	}
	return ""
}

func (w *Describer) describeAmends(region charter.RegionID, c order.ExportCorrection) string {
	purse := w.Charter.FormatAddress(charter.Address{Region: region, Account: c.Payee})
	if c.Remedy == order.RepayPurse {
		return fmt.Sprintf("Give %s to %s, a purse from %s, for what a thief's key spent. It is booked as held twice.", w.Money(c.Amount), purse, w.RegionName(c.Peer))
	}
	return fmt.Sprintf("Take %s from %s, a purse from %s, which was counted as spent by a thief and was not.", w.Money(c.Amount), purse, w.RegionName(c.Peer))
}

func describeSpent(c order.ExportCorrection) string {
	var said string
	switch {
	case c.Spent == 0:
		return ""
	case c.Remedy == order.CreditPayee:
		said = "to have been refunded"
	case c.Remedy == order.ChargePayer:
		said = "to have given back a forgery, and are not charged if that has been forgotten or taken back"
	case c.Remedy == order.VoidRefund:
		said = "never to have been credited"
	default:
		said = "to have been spent by the cure, and are not taken but booked as held twice"
	}
	return fmt.Sprintf("; %d minor units are said %s", c.Spent, said)
}

func explainLevel1(p *Page) {
	p.Line("  What a payee has refunded of a payment is not taken back with it, and nor is forged money that he no longer has. That is booked as held twice.")
	p.Line("  What is given for a sale goes on to the buyer's purse, if that has paid the same sale. If she has paid it otherwise, the payee will have both.")
}
