package migrate

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/migrate/opening"
)

// unheard returns the recalls and terms that were still on their way to a peer.
func (r *Region) unheard(peer *Region) []opening.Notice {
	heard := peer.tradeWith(r).ControlsReceived
	return slices.DeleteFunc(slices.Clone(r.tradeWith(peer).Unacked), func(n opening.Notice) bool { return contains(heard, n.Index) })
}

// recalledLoads returns, for each account, the index below which a recall has overtaken its loads.
func (r *Region) recalledLoads(holder *Region) map[charter.AccountID]uint64 {
	before := map[charter.AccountID]uint64{}
	for _, purse := range holder.Accounts {
		if purse.Home.Region == r.Region {
			before[purse.Home.Account] = purse.RecalledBefore
		}
	}
	for _, notice := range r.unheard(holder) {
		before[notice.Account] = max(before[notice.Account], notice.Before)
	}
	return before
}

// carryPurses names each purse at both its ends by the keys that its member has now.
func (p *Plan) carryPurses() {
	for _, holder := range p.Regions {
		for i := range holder.Accounts {
			if purse := &holder.Accounts[i]; purse.Home.Region != 0 {
				followHome(purse, p.region(purse.Home.Region).account(purse.Home.Account))
			}
		}
	}
	for _, home := range p.Regions {
		p.listPurses(home)
	}
}

// followHome does at once what home's last word would. A key that was revoked at the purse stays revoked.
// Home is nil if a restore has made it forget the account.
func followHome(purse, home *opening.Account) {
	if home == nil {
		purse.Founders = spendingKeys(purse)
		return
	}
	purse.Founders, purse.FrozenAtHome = spendingKeys(home), home.Frozen
	for i := range purse.Keys {
		held := &purse.Keys[i]
		held.Revoked = held.Revoked || !slices.Contains(purse.Founders, held.Key)
	}
	for _, key := range purse.Founders {
		if !slices.ContainsFunc(purse.Keys, func(held opening.Key) bool { return held.Key == key }) {
			purse.Keys = append(purse.Keys, opening.Key{Key: key})
		}
	}
}

func spendingKeys(account *opening.Account) (keys []charter.Key) {
	for _, held := range account.Keys {
		if !held.ReadOnly && !held.Revoked {
			keys = append(keys, held.Key)
		}
	}
	return keys
}

// listPurses has a home list every purse that its members have, and repeat the recalls that were at sea.
// Terms that were at sea replace the holder's, so it forgets those until it is told again.
func (p *Plan) listPurses(home *Region) {
	type name struct {
		account charter.AccountID
		region  charter.RegionID
	}
	listed, recalled, renewed := map[name]bool{}, map[name]bool{}, map[name]bool{}
	for _, purse := range home.Purses {
		listed[name{purse.Account, purse.Region}] = true
	}
	for _, holder := range p.Regions {
		for _, notice := range home.unheard(holder) {
			of := name{notice.Account, holder.Region}
			recalled[of], renewed[of] = recalled[of] || notice.Recall, renewed[of] || !notice.Recall
		}
		holder.Allowances = slices.DeleteFunc(holder.Allowances, func(a opening.Allowance) bool {
			return a.From.Region == home.Region && renewed[name{a.From.Account, holder.Region}]
		})
		for _, purse := range holder.Accounts {
			if member := purse.Home.Account; purse.Home.Region == home.Region && home.account(member) != nil && !listed[name{member, holder.Region}] {
				home.Purses = append(home.Purses, opening.Purse{Account: member, Region: holder.Region})
			}
		}
	}
	for i := range home.Purses {
		purse := &home.Purses[i]
		purse.Founders, purse.Recalled = spendingKeys(home.account(purse.Account)), recalled[name{purse.Account, purse.Region}]
	}
}

// carryTreasuryAllowances has each treasury that was topped up go on asking. It now asks only
// while it gives its payer an allowance too, so one that gave none gives one of nothing.
func (p *Plan) carryTreasuryAllowances() {
	for _, payer := range p.Regions {
		for _, terms := range payer.Standings {
			if terms.Account != charter.Treasury || terms.Ended {
				continue
			}
			holder := p.region(terms.Region)
			nothing := opening.Standing{Account: charter.Treasury, Region: payer.Region}
			switch at := slices.IndexFunc(holder.Standings, func(s opening.Standing) bool { return s.Account == charter.Treasury && s.Region == payer.Region }); {
			case at < 0:
				holder.Standings = append(holder.Standings, nothing)
			case holder.Standings[at].Ended:
				back := &holder.Standings[at] // One of its grants may yet be returned.
				back.Cap, back.Low, back.High, back.Ended = back.Granted, 0, 0, false
			}
		}
	}
}
