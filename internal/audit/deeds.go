package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// From the switch on, a purse may take only a key that its member or two registrars have signed for. The
// archive does not show when a signer was revoked or dismissed, so the audit counts every one there has been.

// readDeed notes the keys that a word in the archive admits to a purse.
func (d *deep) readDeed(a *account, ofLevel1 bool, listed []charter.Key, deed certificate.Deed) {
	if deed.Anchor(a.row.Home) != a.row.Anchor {
		return
	}
	a.purse.admit(deed.Founders...)
	if ofLevel1 && a.row.Anchor.IsZero() {
		a.purse.admit(listed...)
	}
	for _, raw := range deed.Links {
		link, err := order.Parse(raw)
		if err != nil || link.CheckFor(d.inForce.Network, a.row.Home.Region) != nil {
			continue
		}
		if key, gives := d.keyGivenBy(link, a); gives && !a.purse.admitted[key] && link.Verify() == nil {
			a.purse.admit(key)
		}
	}
}

// mayBeOfLevel1 reports whether a record may have been made before its source switched, as far as the slices before it show.
func (d *deep) mayBeOfLevel1(stream certificate.Stream, index uint64) bool {
	end, known := d.tradeWith(stream.Source).level1End[stream.Kind]
	return !d.charters[0].Switched() && (!known || index < end)
}

func (p *purse) admit(keys ...charter.Key) {
	if p.admitted == nil {
		p.admitted = map[charter.Key]bool{}
	}
	for _, key := range keys {
		p.admitted[key] = true
	}
}

func (d *deep) keyGivenBy(link *order.Signed, a *account) (charter.Key, bool) {
	home, signers := a.row.Home, link.Keys()
	switch body := link.Body.(type) {
	case order.AddKey:
		hers := slices.ContainsFunc(signers, func(key charter.Key) bool { return a.purse.admitted[key] })
		return body.Key, hers && link.Account == home.Account && !body.ReadOnly
	case order.Recover:
		return body.Key, body.Account == home.Account && slices.ContainsFunc(d.charters, func(then *charter.Charter) bool {
			region := then.Region(home.Region)
			return region != nil && charter.CountAmong(region.Registrars, signers) >= order.RecoveryQuorum
		})
	}
	return charter.Key{}, false
}

// mayHaveFounded reports whether the deed that this region gave for an account has only its own spending keys
// for founders. No other region can tell, and whoever chose one could spend every load.
func (a *account) mayHaveFounded(deed certificate.Deed) bool {
	return !slices.ContainsFunc(deed.Founders, func(key charter.Key) bool {
		return !slices.Contains(a.keys, key) && a.revoked[key.Hash()] != revokedKey{key, true}
	})
}

// checkDeedOf holds a load to the account that made it.
func (d *deep) checkDeedOf(to charter.RegionID, index uint64, load certificate.Export) {
	payer := d.account(load.Payer)
	bare := load.Purse == nil && load.Payer != charter.Treasury && d.inForce.Switched()
	if payer != nil && (bare || !payer.mayHaveFounded(load.Deed()) || load.Deed().Anchor(d.here(load.Payer)) != load.Anchor()) {
		d.find(UnorderedEntry, "export %d to region %d loads a purse that account %d did not found", index, to, load.Payer)
	}
}

// pursesStand holds to the history the rows that say which purse an address and an anchor lead to, and what it will admit.
func (d *deep) pursesStand(held ledger.Indexes) bool {
	for name, id := range held.Anchored {
		if a := d.purseFor(name.Home, name.Anchor); a == nil || a.row.ID != id {
			return false
		}
	}
	listed := func(a *account) bool {
		return a != nil && held.Anchored[ledger.PurseName{Home: a.row.Home, Anchor: a.row.Anchor}] == a.row.ID
	}
	for i := range d.accounts {
		if a := &d.accounts[i]; a.purse != nil && a.purse.first != a.row.ID && !(listed(a) && listed(d.row(a.purse.first))) {
			return false
		}
	}
	for id, key := range d.view.KeysEverHad() {
		if a := d.row(id); a != nil && a.purse != nil && !a.row.Anchor.IsZero() && !a.purse.admitted[key] {
			return false
		}
	}
	return !slices.ContainsFunc(d.accounts, d.misfilesPurse)
}

func (d *deep) misfilesPurse(a account) bool {
	if a.purse == nil {
		return a.row.Retired || !a.row.Anchor.IsZero() || slices.ContainsFunc(d.view.Purses(a.row.ID), func(in charter.RegionID) bool {
			deed := d.view.Deed(a.row.ID, in)
			return !a.mayHaveFounded(deed) || len(deed.Founders) == 0 && d.view.HasRetiredOldPurses(a.row.ID)
		})
	}
	id, _ := d.view.Anchored(a.row.Home, a.row.Anchor)
	current := d.purses[a.row.Home].row.ID == a.row.ID
	return id != a.row.ID || a.row.FirstPurse() != a.purse.first || !current && !a.row.Retired || a.row.Retired && len(a.keys) > 0 ||
		d.view.RecallHeard(a.row.ID) > a.purse.highestStamp
}

// checkInherited demands of a line that stops or thaws a purse that registrars had done so to another of the same member's.
func (d *deep) checkInherited(p *ledger.Posting) {
	a, last := d.account(p.Account), d.account(charter.AccountID(p.Index))
	if a == nil || last == nil || a.purse == nil || a == last || a.row.Home != last.row.Home {
		d.unexplained(p)
		return
	}
	due := ledger.Posting{Account: p.Account, Time: p.Time, Kind: p.Kind, Counterparty: a.row.Home, Index: uint64(last.row.ID), Memo: ledger.InheritedMemo}
	if p.Kind == ledger.Thawed {
		due.Memo = ledger.ThawedWithMemo
	}
	if p.Kind == ledger.Frozen && p.Memo == ledger.FrozenWithMemo && (d.past3 || d.isAtActivation3()) {
		due.Memo = p.Memo
		d.last[order.Subject{Kind: order.KindFreeze, Number: uint64(p.Account)}] = d.last[order.Subject{Kind: order.KindFreeze, Number: p.Index}]
	}
	switch {
	case sameLine(p, due) && p.Kind == ledger.Thawed && a.frozen && !last.frozen && last.thawedAt == p.Time:
		a.frozen = false
	case sameLine(p, due) && p.Kind == ledger.Frozen && last.frozen:
		a.frozen = true
	case sameLine(p, due) && p.Kind == ledger.Closed && last.closed:
		a.closed = true
	default:
		d.unexplained(p)
	}
}
