package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// Until the network has switched, the previous release drafts corrections. Trustees may sign those with this one.

// describeAtLevel1 returns nothing for a remedy that level 2 has too.
func (s *session) describeAtLevel1(region charter.RegionID, c order.ExportCorrection) string {
	party := s.describeParty(region, recovery.PartyTo(c))
	switch c.Remedy {
	case order.RepayPurse, order.ChargePurse:
		return s.describeAmends(region, c) + fmt.Sprintf(" It comes after %s to that purse.", count(c.Index, "such correction"))
	case order.VoidRefund:
		return fmt.Sprintf("Take %s from %s, for export %d-%d-%d, a refund of %s whose payment went back whole. It is no longer held twice.",
			s.money(c.Due()), party, c.Peer, region, c.Index, s.money(c.Amount))
	case order.ChargeLoad:
		return fmt.Sprintf("Take %s from %s, out of what came back from its purse, as export %d-%d-%d. The purse owes that, and %s must then credit it.",
			s.money(c.Amount), party, region, c.Peer, c.Index, s.regionName(c.Peer))
	}
	return ""
}

func (s *session) describeAmends(region charter.RegionID, c order.ExportCorrection) string {
	purse := s.charter.FormatAddress(charter.Address{Region: region, Account: c.Payee})
	if c.Remedy == order.RepayPurse {
		return fmt.Sprintf("Give %s to %s, a purse from %s, for what a thief's key spent. It is booked as held twice.", s.money(c.Amount), purse, s.regionName(c.Peer))
	}
	return fmt.Sprintf("Take %s from %s, a purse from %s, which was counted as spent by a thief and was not.", s.money(c.Amount), purse, s.regionName(c.Peer))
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

func explainLevel1(p *page) {
	p.line("  What a payee has refunded of a payment is not taken back with it, and nor is forged money that he no longer has. That is booked as held twice.")
	p.line("  What is given for a sale goes on to the buyer's purse, if that has paid the same sale. If she has paid it otherwise, the payee will have both.")
}
