package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// makeDeed improves an invented deed. It founds a purse with the keys listed, or is the true deed with links that the thief has signed.
func (t *thief) makeDeed(victim *region, account charter.AccountID, listed []charter.Key, invented certificate.Deed) certificate.Deed {
	if t.chance(0.5) {
		return certificate.Deed{Founders: slices.Clone(listed)}
	}
	if t.chance(0.3) {
		return invented
	}
	deed := t.region(robbed).View.Deed(account, victim.ID)
	for _, key := range listed[:min(len(listed), certificate.MaxLinks-len(deed.Links))] {
		link := pick(t.dice,
			t.region(robbed).Sign(account, order.AddKey{Key: key}, t.secretOf(1, t.epoch)),
			t.region(robbed).Sign(charter.Treasury, order.Recover{Account: account, Key: key}, t.secretOf(1, t.epoch), t.secretOf(2, t.epoch)))
		if len(deed.Founders) > 0 && t.chance(0.5) {
			link.Signers[0].Key = deed.Founders[0]
		}
		deed.Links = append(deed.Links, link.Bytes())
	}
	return deed
}

// giveDeed follows the invention of a record.
func (t *thief) giveDeed(record any, victim *region) {
	switch r := record.(type) {
	case *certificate.VisitorChange:
		r.Deed = t.makeDeed(victim, r.Home, r.Keys, r.Deed)
	case *certificate.Export:
		if r.Purse != nil && r.Purpose.Loads() {
			r.Purse.Deed = t.makeDeed(victim, r.Payer, r.Keys, r.Purse.Deed)
		}
	}
}

func anchorOf(account charter.AccountID, deed certificate.Deed) charter.Anchor {
	return deed.Anchor(charter.Address{Region: robbed, Account: account})
}

// judgeTruePurses demands that no purse which the robbed region has founded holds a key that its account never had.
func (t *thief) judgeTruePurses(victim *region) {
	home := t.region(robbed)
	for _, member := range t.members {
		deed := home.View.Deed(member.Account, victim.ID)
		id, found := victim.View.Anchored(member, deed.Anchor(member))
		if member.Region != robbed || !found || t.restored { // A restored home may have forgotten a key.
			continue
		}
		purse, _ := victim.Account(id)
		for _, held := range purse.Keys {
			byIt := order.Signed{Order: order.Order{Account: member.Account}, Signers: []order.Signer{{Key: held.Key}}}
			if !home.View.EverHeld(&byIt) {
				fail("the thief has given a key to the true purse of %+v in r%d", member, victim.ID)
			}
		}
	}
}
