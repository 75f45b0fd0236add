package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// From level 5 an allowance, and a raise of the limit that still waits, must end with the key that gave it.

// noteGiver comes before an order that was carried out takes effect.
func (d *deep) noteGiver(r *ruling, signers []charter.Key) {
	grant := ledger.Grant{Account: r.Account, Kind: r.Body.Kind()}
	switch body := r.Body.(type) {
	case order.AddKey:
		grant.Key = body.Key
	case order.Standing:
		grant.Region = body.Region
	case order.SetLimit:
		if !r.by.isRaisedBy(body, r.receipt.Time) {
			return
		}
	default:
		return
	}
	hasRight := r.by.manages
	if home := d.serving(); r.Account == charter.Treasury && home != nil {
		hasRight = func(key charter.Key) bool { return slices.Contains(home.Treasurers, key) }
	}
	if first := slices.IndexFunc(signers, hasRight); first >= 0 && d.past5 {
		d.givers[grant] = signers[first]
	}
}

// mayHaveGiven holds for any key if the grant is from before level 5.
func (d *deep) mayHaveGiven(lost []charter.Key, grant ledger.Grant) bool {
	giver, recorded := d.givers[grant]
	return len(lost) > 0 && (!recorded || slices.Contains(lost, giver))
}

func (d *deep) endAllowancesOf(id charter.AccountID, lost []charter.Key) {
	for _, region := range d.newest().Regions {
		if d.mayHaveGiven(lost, ledger.Grant{Account: id, Kind: order.KindStanding, Region: region.ID}) {
			delete(d.allowances, allowanceKey{id, region.ID})
		}
	}
}

// endGrants follows the revocation of some spending keys at level 5. It reports whether the limit has changed.
func (d *deep) endGrants(a *account, lost []charter.Key, now charter.Time) (lowered bool) {
	if a.purse != nil {
		return false
	}
	d.endAllowancesOf(a.row.ID, lost)
	if a.limit.From <= now || !d.mayHaveGiven(lost, ledger.Grant{Account: a.row.ID, Kind: order.KindSetLimit}) {
		return false
	}
	a.limit.Raised, a.limit.From = 0, 0
	return true
}

// endGrantsBy is endGrants for an order, which must then write the limit's line.
func (d *deep) endGrantsBy(r *ruling, a *account, lost []charter.Key) {
	if d.past5 && d.endGrants(a, lost, r.receipt.Time) {
		d.note(r, a.row.ID, ledger.LimitSet, a.limit.Memo(d.inForce.Currency))
	}
}

// followDismissals comes before the later charter is put in force.
func (d *deep) followDismissals(later *charter.Charter) {
	if later.DropsTreasurer(d.inForce, d.report.Region) {
		d.revokeReaders()
	}
	treasury := d.account(charter.Treasury)
	if later.NetworkLevel() < charter.GateDismissalsEndGrants || treasury == nil {
		return
	}
	officers, treasurers := later.Dismissed(d.inForce, d.report.Region)
	if d.inForce.NetworkLevel() < charter.GateDismissalsEndGrants {
		for grant, giver := range d.givers {
			ofTreasury := grant.Account == charter.Treasury && grant.Kind == order.KindStanding
			if ofTreasury && !slices.Contains(later.Region(d.report.Region).Treasurers, giver) {
				treasurers = append(treasurers, giver)
			}
		}
	}
	d.endAllowancesOf(charter.Treasury, treasurers)
	for _, key := range officers {
		if treasury.holds(key) {
			treasury.revoke(key)
		}
	}
}

// comesFrom reports whether one key added another, itself or through others, or whether the ledger may
// have taken it that it did: both are of one line, and the other is too far down that to tell.
func (d *deep) comesFrom(a *account, key, ancestor charter.Key) bool {
	line, ancestors := d.lineOf(a, key), d.lineOf(a, ancestor)
	return slices.Contains(line, ancestor) || len(line) > ledger.MaxUnseenGivers && line[len(line)-1] == ancestors[len(ancestors)-1]
}

// lineOf returns a key, the one that added it, and so on.
func (d *deep) lineOf(a *account, key charter.Key) (line []charter.Key) {
	for added := true; added && len(line) <= len(d.givers); {
		line = append(line, key)
		key, added = d.givers[ledger.Grant{Account: a.row.ID, Kind: order.KindAddKey, Key: key}]
	}
	return line
}

func (d *deep) giversStand() bool { return maps.Equal(d.view.Givers(), d.givers) }

// level5At is for a line that no order caused. It goes by the date for one that lies between the same two orders as the activation.
func (d *deep) level5At(date charter.Time) bool {
	if activation := d.levels.Activation5; activation.Taken && d.history == d.levels.History5 {
		return date >= activation.Time
	}
	return d.past5
}
