package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A purse may be frozen and its restored home not, either because home has forgotten the freeze, or because the thaw had
// yet to cross. So both ends keep the rank of the last word that told of a freeze. If home's books reach the purse's, she was thawed.

// freezeRankTable has that rank by peer, by the account's number at its home, and by whether home is here.
const freezeRankTable Table = 153

func freezeRankKey(peer charter.RegionID, home charter.AccountID, isHome bool) []byte {
	if isHome {
		return key(uint64(peer), uint64(home), 1)
	}
	return key(uint64(peer), uint64(home), 0)
}

func (l *Ledger) noteFreezeRank(row []byte, rank uint64) {
	if l.Level() < charter.GateFreezesRanked {
		return
	}
	if last, _ := l.view.count(freezeRankTable, row); rank > last {
		l.putCount(freezeRankTable, row, rank)
	}
}

// noteFreezeHeard allows for a later word of a freeze that came before the activation.
func (l *Ledger) noteFreezeHeard(current *Account, rank uint64) {
	if current.FrozenAtHome && !current.freezeKept {
		rank = max(rank, current.keysAsOf)
	}
	l.noteFreezeRank(freezeRankKey(current.Home.Region, current.Home.Account, false), rank)
}

// listFreezeRanks gives those of the purses that a page lists as frozen, and of the accounts that it lists as not.
func (v View) listFreezeRanks(c *certificate.Confirmation) {
	if v.NetworkLevel() < charter.GateFreezesRanked {
		return
	}
	for i, purse := range c.Purses {
		if frozen := purse.Frozen || purse.DoubtedFreeze; frozen != c.Outward && !purse.Stopped {
			c.Purses[i].FreezeRank, _ = v.count(freezeRankTable, freezeRankKey(c.Peer, purse.Home, c.Outward))
		}
	}
}
