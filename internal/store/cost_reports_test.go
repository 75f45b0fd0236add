package store

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// reportToHome has a captured region report revocations for a member who has a purse in every region.
func reportToHome(v *victim) {
	if v.network.Charter.NetworkLevel() < charter.GatePursesReportHome {
		return
	}
	v.as(mallory, order.AddKey{Key: v.keeper().Key()})
	var keys []charter.Key
	for device := range byte(certificate.MaxKeys - 2) {
		keys = append(keys, keyOf(mallory, device+1))
		v.as(mallory, order.AddKey{Key: keys[device]})
	}
	for _, region := range v.network.Charter.Regions[1:] {
		v.as(mallory, order.LoadPurse{Region: region.ID, Amount: 1})
	}
	report := func(key charter.Key, signer *charter.Secret) certificate.RevocationReport {
		revoke := v.unsigned(7, order.RevokeKey{Key: key})
		revoke.Region = abroad
		return certificate.RevocationReport{Home: mallory, Order: check(revoke.Sign(signer)).Bytes()}
	}
	var obeyed []certificate.Control
	for _, key := range keys {
		obeyed = append(obeyed, report(key, v.keeper()))
		if ranked := report(key, v.keeper()); v.network.Charter.NetworkLevel() >= charter.GateReportsSayWhatWasHeard {
			ranked.Heard = 1
			obeyed = append(obeyed, ranked)
		}
	}
	declined := report(keyOf(mallory, 0), v.network.Secret("stranger"))
	v.allow(costOfAStep, func() {
		v.sendControls(abroad, slices.Repeat([]certificate.Control{declined}, 512)...)
		v.sendControls(abroad, slices.Repeat(obeyed, 32)...)
	})
	var anchor charter.Anchor
	v.query(func(now ledger.View) {
		for _, key := range keys {
			if !now.RevokedForEver(mallory, key) {
				v.Fatalf("the report of %s was not obeyed", key)
			}
		}
		anchor = now.Deed(mallory, abroad).Anchor(charter.Address{Region: home, Account: mallory})
	})
	v.allow(costOfAStep, func() {
		v.sendControls(abroad, slices.Repeat([]certificate.Control{certificate.KeylessReport{Home: mallory, Anchor: anchor}}, 512)...)
	})
}

// answerReports has a purse's home confine its keys, and decline its reports, again and again.
func answerReports(v *victim) {
	if v.network.Charter.NetworkLevel() < charter.GatePursesReportHome {
		return
	}
	const purse = trudy + 1
	founders := append([]charter.Key{v.keeper().Key()}, keySet(7)[1:]...)
	word := v.word(v.deedOf(1, founders), certificate.VisitorChange{Home: 1, Keys: founders})
	v.sendControls(abroad, word)
	word.Confined = 1 << 1
	var answers []certificate.Control
	for report, key := range founders[2:] {
		v.submit(v.signed(purse, order.RevokeKey{Key: key}, founders[0]))
		answers = append(answers, certificate.RevocationDecline{Home: 1, Report: uint64(report), Key: key}, word)
	}
	v.allow(costOfAStep, func() { v.sendControls(abroad, slices.Repeat(answers, 32)...) })
}
