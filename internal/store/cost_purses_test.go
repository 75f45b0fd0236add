package store

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// From level 2 on a purse takes a key only by its deed. A captured region founds purses of its own, and signs what links it likes.

func (v *victim) switched() bool { return v.network.Charter.Switched() }

// keeper is the founder who signs the links.
func (v *victim) keeper() *charter.Secret { return v.network.Secret("keeper") }

// deedOf returns the deed that gives a purse abroad some keys beyond its founders'.
func (v *victim) deedOf(of charter.AccountID, founders []charter.Key, linked ...charter.Key) certificate.Deed {
	deed := certificate.Deed{Founders: founders}
	for _, key := range linked {
		link := v.unsigned(of, order.AddKey{Key: key})
		link.Region = abroad
		deed.Links = append(deed.Links, check(link.Sign(v.keeper())).Bytes())
	}
	return deed
}

// word and load leave the deed out at level 1.
func (v *victim) word(deed certificate.Deed, change certificate.VisitorChange) certificate.VisitorChange {
	if !v.switched() {
		return change
	}
	return certificatetest.WithDeed(abroad, deed, change)
}

func (v *victim) load(from charter.RegionID, founders []charter.Key, of charter.AccountID) certificate.Export {
	load := certificate.Export{Payer: of, Amount: 1, Purpose: certificate.Purse, Keys: founders, KeysAsOf: 1 << 20}
	if v.switched() {
		load = certificatetest.FoundingLoad(from, load)
	}
	load.Keys = founders[:1]
	return load
}

// bareWord opens a purse that has one founder, and lists no key.
func (v *victim) bareWord(of charter.AccountID) certificate.VisitorChange {
	return v.word(certificate.Deed{Founders: []charter.Key{{1}}}, certificate.VisitorChange{Home: of})
}

func keySet(set int) (keys []charter.Key) {
	for device := range byte(certificate.MaxKeys) {
		keys = append(keys, keyOf(charter.AccountID(set), device))
	}
	return keys
}

// fillPurse gives a purse one set of keys after another. It returns a load that lists only one of the last.
func (v *victim) fillPurse(of charter.AccountID, sets int) certificate.Export {
	var changes []certificate.Control
	if !v.switched() {
		for set := range sets {
			changes = append(changes, certificate.VisitorChange{Home: of, Keys: keySet(set)})
		}
		v.sendControls(abroad, changes...)
		return v.load(abroad, keySet(sets-1), of)
	}
	founders := append([]charter.Key{v.keeper().Key()}, keySet(0)[1:]...)
	changes = append(changes, v.word(v.deedOf(of, founders), certificate.VisitorChange{Home: of, Keys: founders}))
	for set := 1; set < sets/4; set++ { // Each link must be signed and checked, so there are fewer.
		linked := keySet(set)[:certificate.MaxLinks]
		changes = append(changes, v.word(v.deedOf(of, founders, linked...), certificate.VisitorChange{Home: of, Keys: append(linked, founders[0])}))
	}
	v.sendControls(abroad, changes...)
	return v.load(abroad, founders, of)
}

// recall returns the request that follows so many others.
func (v *victim) recall(load certificate.Export, earlier uint64) certificate.Control {
	if !v.switched() {
		return certificate.SendHome{Home: load.Payer}
	}
	return certificate.Recall{Home: load.Payer, Anchor: load.Anchor(), Stamp: earlier + 1}
}

func loadFullPurses(v *victim) {
	const purses = 1500
	load := v.fillPurse(1, 2000)
	credited := v.sendExports(abroad, slices.Repeat([]certificate.Export{load}, certificate.MaxRecords)...).Credited
	v.want("loads credited", credited, certificate.MaxRecords)
	var recalls []certificate.Control
	for earlier := range uint64(certificate.MaxRecords) {
		recalls = append(recalls, v.recall(load, earlier))
	}
	v.sendControls(abroad, recalls...)

	var loads []certificate.Export
	for of := charter.AccountID(2); len(loads) < purses; of++ {
		loads = append(loads, v.fillPurse(of, 3))
	}
	// Each of these revokes fifteen keys, so not all may go in one entry.
	v.allow(costOfAStep, func() { v.want("loads credited", v.sendExports(abroad, loads...).Credited, purses) })
}

// succeedPurses has each word found a purse anew, which retires the last.
func succeedPurses(v *victim) {
	var words []certificate.Control
	for set := range 500 {
		words = append(words, v.word(certificate.Deed{Founders: keySet(set)}, certificate.VisitorChange{Home: 1, Keys: keySet(set)}))
	}
	v.allow(costOfAStep, func() { v.sendControls(abroad, words...) })
	if v.switched() {
		last := v.load(abroad, keySet(499), 1)
		v.allow(costOfAStep, func() {
			v.sendControls(abroad, slices.Repeat([]certificate.Control{v.recall(last, 0), certificate.Switched{}}, 512)...)
			v.release()
		})
	}
}

func openPurses(v *victim) {
	const most = 100_000
	var changes []certificate.Control
	for account := range charter.AccountID(most + 10) {
		changes = append(changes, v.bareWord(account+1))
	}
	v.allow(costOfAStep, func() { v.sendControls(abroad, changes...) })
	v.query(func(now ledger.View) { v.want("accounts", now.Totals().Accounts, 3+most) })

	founders := []charter.Key{{1}}
	v.want("loads refused for want of room", v.sendExports(abroad, v.load(abroad, founders, most+5)).Refused, 1)
	v.want("loads from another region", v.sendExports(abroad+1, v.load(abroad+1, founders, most+5)).Credited, 1)
	v.want("loads of a purse that is open", v.sendExports(abroad, v.load(abroad, founders, 5)).Credited, 1)
	v.asRegistrars(order.Open{Members: []order.Member{{Key: keyOf(9, 0)}}})
}

// listBarredKeys revokes keys at a purse with all the signatures that an order can have, and then has home list them again and again.
func listBarredKeys(v *victim) {
	const purse = trudy + 1
	revokers := append([]charter.Key{v.keeper().Key()}, keySet(7)[1:min(order.MaxSigners, certificate.MaxKeys-1)]...)
	barred := keySet(8)
	for _, key := range barred {
		v.sendControls(abroad, v.word(v.deedOf(1, revokers, key), certificate.VisitorChange{Home: 1, Keys: append(slices.Clone(revokers), key)}))
		v.submit(v.signed(purse, order.RevokeKey{Key: key}, revokers...))
	}
	word := v.word(v.deedOf(1, revokers), certificate.VisitorChange{Home: 1, Keys: barred})
	v.allow(costOfAStep, func() { v.sendControls(abroad, slices.Repeat([]certificate.Control{word}, 512)...) })
}

// fillDeeds adds keys until every purse is founded anew. A link is read twice, written and sent.
func fillDeeds(v *victim) {
	for device := range byte(certificate.MaxKeys - 2) {
		v.as(mallory, order.AddKey{Key: keyOf(mallory, device+1)})
	}
	for _, region := range v.network.Charter.Regions[1:] {
		v.as(mallory, order.LoadPurse{Region: region.ID, Amount: 1})
	}
	perPurse := costPerPeer
	if v.switched() {
		perPurse += 4 * certificate.MaxLinks * certificate.MaxLinkBytes
	}
	v.allow(40*perPurse, func() {
		for device := range byte(certificate.MaxLinks + 1) {
			v.as(mallory, order.AddKey{Key: keyOf(mallory, 100+device)})
			v.as(mallory, order.RevokeKey{Key: keyOf(mallory, 100+device)})
		}
	})
}
