package recovery

import (
	"maps"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/order"
)

// Two regions may switch to level 2 with corrections half made. These rules let the rest be drafted.

// allowForTakingBack keeps out of dispute a refund that this region signed for and no longer lists, though it
// has lost nothing. It took that back when the source forgot it, and a later restore there has remembered it.
func (d *difference) allowForTakingBack(source audit.Past) {
	if d.cause == neither && d.proved && d.Purpose == certificate.Refund && d.Index < source.ForgotBelow {
		d.cause = forgotten
		d.doubt("an earlier correction took that refund back")
	}
}

// voidsUnmet sums the void refunds of each of home's purses, less what it has been credited out of its
// homecomings. If its region has lost no history, that is the most that can be charged for it, or credited to it.
func voidsUnmet(known *charter.Charter, home, holder confirmed) (map[charter.AccountID]charter.Amount, []Missing) {
	unmet := map[charter.AccountID]charter.Amount{}
	both := pair(known, home, holder)
	for _, credited := range both.all {
		switch {
		case credited == nil:
		case isOfHomecomings(*credited):
			unmet[credited.Payer] -= credited.Amount
		case credited.Purpose == certificate.Refund && credited.Refunded != 0 && credited.PayeeHome.Region == holder.imports[0].Peer:
			unmet[credited.PayeeHome.Account] += credited.Amount
		}
	}
	maps.DeleteFunc(unmet, func(_ charter.AccountID, sum charter.Amount) bool { return sum <= 0 })
	return unmet, both.missing()
}

// admitChargesForVoids lets a region that has lost no history credit what home has charged for a purse's void refunds.
func admitChargesForVoids(known *charter.Charter, found []difference, home, holder confirmed) (missing []Missing) {
	var unmet map[charter.AccountID]charter.Amount
	for i, d := range found {
		if d.remedy != order.CreditPayee || d.cause != neither || !isOfHomecomings(d.Entry) {
			continue
		}
		if unmet == nil {
			unmet, missing = voidsUnmet(known, home, holder)
		}
		if d.Amount <= unmet[d.Payer] {
			unmet[d.Payer] -= d.Amount
			found[i].cause = forgotten
		}
	}
	return missing
}

func isOfHomecomings(e certificate.Entry) bool {
	return e.Purpose == certificate.Purse && e.Index == homewardIndex(e.Payer)
}

func homewardIndex(home charter.AccountID) uint64 { return certificate.Floor(1) - uint64(home) }

// doubtRobbedPurses leaves to the trustees each forgotten payment by a purse of level 1 whose home has since been cured of
// stolen keys. The thief may have made it, of forged money, and the books that could have shown that are lost.
func doubtRobbedPurses(known *charter.Charter, source, destination charter.RegionID, outward []difference) {
	robbedBelow := map[charter.RegionID]uint64{} // by home, as indexes of these exports
	for c := range known.History() {
		before := c.At(max(c.Number, 1) - 1)
		if before.Region(source) == nil || before.Region(destination) == nil {
			continue
		}
		if cured := c.Cured(); cured != 0 {
			robbedBelow[cured] = certificate.Floor(before.Region(source).Generation + before.Region(destination).Generation + 1)
		}
	}
	for i, d := range outward {
		if d.remedy == order.ChargePayer && d.Purpose != certificate.Homecoming && d.Anchor == (charter.Anchor{}) && d.Index < robbedBelow[d.Home.Region] {
			outward[i].doubt("a thief may have spent that purse")
		}
	}
}
