package losses

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Ada has a purse and three keys: one that she keeps, a spare, and one that she loses.
var memberTroupe = troupe{
	legacies: memberLegacies,
	losses:   memberLosses,
	begin: func(legacy) *scene {
		s := newScene()
		s.kept, s.heir = s.ada.secret, s.ada.secret
		s.atHomeDoes(order.AddKey{Key: s.Secret("spare").Key()}, s.kept)
		s.atHomeDoes(order.LoadPurse{Region: holder, Amount: firstLoad}, s.kept)
		s.settle()
		return s
	},
	appoint: func(s *scene, _ legacy) { s.atHomeDoes(order.AddKey{Key: s.lost.Key()}, s.kept) },
	payer:   func(s *scene) person { return s.ada },
}

const (
	lowLimit  charter.Amount = 20
	overLimit charter.Amount = 30
	aWhile    charter.Time   = 2 * 24 * 60 * 60 * 1000 // longer than a raise waits
)

var memberLosses = []keyLoss{
	{name: "revoked-at-home", lose: func(s *scene) { s.atHomeDoes(order.RevokeKey{Key: s.lost.Key()}, s.kept) }, verdict: afterRevocation(false)},
	{name: "revoked-by-itself", twist: true, lose: func(s *scene) { s.atHomeDoes(order.RevokeKey{Key: s.lost.Key()}, s.lost) }, verdict: afterRevocation(false)},
	{name: "revoked-at-the-purse", atPurse: true, lose: func(s *scene) { s.revokeAtPurseBy(s.kept) }, verdict: afterRevocation(true)},
	{
		name: "revoked-at-the-purse-by-a-key-since-confined", twist: true, atPurse: true, verdict: afterRevocation(true),
		lose: func(s *scene) { s.revokeAtPurseBy(s.Secret("spare")) },
		then: func(s *scene) { s.confine(s.Secret("spare")) },
	},
	{
		name: "revoked-at-the-purse-by-a-key-since-revoked", twist: true, atPurse: true, verdict: afterRevocation(true),
		lose: func(s *scene) { s.revokeAtPurseBy(s.Secret("spare")) },
		then: func(s *scene) { s.atHomeDoes(order.RevokeKey{Key: s.Secret("spare").Key()}, s.lost) },
	},
	{
		name: "revoked-at-the-purse-while-it-revokes-the-rest", atPurse: true, verdict: afterStandoff,
		lose: func(s *scene) { s.revokeAtPurseBy(s.kept) },
		then: func(s *scene) {
			s.atHomeDoes(order.RevokeKey{Key: s.Secret("spare").Key()}, s.lost)
			s.atHomeDoes(order.RevokeKey{Key: s.kept.Key()}, s.lost)
		},
	},
	{
		name: "revoked-at-the-purse-again-after-a-boat", atPurse: true, verdict: afterRevocation(true),
		lose: func(s *scene) { s.revokeAtPurseBy(s.kept) },
		then: func(s *scene) {
			s.do("control:1")
			s.revokeAtPurseBy(s.kept)
		},
	},
	{
		name: "revoked-at-home-and-at-the-purse", atHomeOnly: true, verdict: afterBothRevocations,
		lose: func(s *scene) { s.atHomeDoes(order.RevokeKey{Key: s.lost.Key()}, s.kept) },
		then: func(s *scene) { s.revokeAtPurseBy(s.kept) },
	},
	{name: "confined", lose: func(s *scene) { s.confine(s.lost) }, verdict: afterConfinement},
	{
		name: "confined-and-revoked", twist: true, verdict: afterRevocation(false),
		lose: func(s *scene) { s.confine(s.lost) },
		then: func(s *scene) { s.atHomeDoes(order.RevokeKey{Key: s.lost.Key()}, s.kept) },
	},
	{
		name: "recovered", verdict: afterRecovery,
		lose: func(s *scene) {
			s.heir = s.Secret("heir")
			s.does(treasuryOf(home), order.Recover{Account: s.ada.Account, Key: s.heir.Key()}, s.Regions[home].Registrars...)
		},
	},
}

func TestAPurseThatHomeForgotTakesOnlyTheKeysThatWereAddedUnseen(t *testing.T) {
	revokeAtAForgottenPurse(t, false)
}

func TestAPurseThatHomeForgotRepeatsAReportFromBeforeItHeardOfTheRestore(t *testing.T) {
	if knownbug.StillFails(t, "a-thiefs-key-outlasts-a-restore-that-forgot-the-purse", "the thief has kept a key") {
		return
	}
	revokeAtAForgottenPurse(t, true)
}

func revokeAtAForgottenPurse(t *testing.T, inASplit bool) {
	defer failOnWrong(t)
	s := newScene()
	s.kept = s.ada.secret
	seen, unseen := s.Secret("seen"), s.Secret("unseen")
	s.atHomeDoes(order.AddKey{Key: s.lost.Key()}, s.kept)
	s.do("backup")
	s.do("reopened:1")
	s.do("runbook")
	s.atHomeDoes(order.AddKey{Key: seen.Key()}, s.lost)
	s.do("backup")
	s.atHomeDoes(order.LoadPurse{Region: holder, Amount: firstLoad}, s.kept)
	s.settle()
	s.split = inASplit
	s.do("reopened:1")
	s.atHomeDoes(order.AddKey{Key: unseen.Key()}, s.lost)
	s.does(s.purseAddress(), order.RevokeKey{Key: s.lost.Key()}, s.kept)
	s.split = false
	s.hear(s.region(holder))
	s.do("runbook")
	if s.settle(); s.readsAtHome(s.lost) || s.readsAtHome(unseen) {
		t.Error("the thief has kept a key")
	}
	if !s.paysAtHome(seen, snack) {
		t.Error("a key that the purse had has gone")
	}
}

// afterRevocation keeps the keys that the revoker could see: at home all, and at the purse those of which it had heard.
func afterRevocation(atPurse bool) func(legacy, condition, bool) verdict {
	return func(l legacy, c condition, ofLostKey bool) verdict {
		switch {
		case !ofLostKey || l.nature == restriction:
			return stays
		case l.nature == power || l.nature == grant || atPurse && c.unseen:
			return ends
		case atPurse && l.nature == reader:
			return eitherWay // She could see it at home, and not from the purse.
		}
		return stays
	}
}

// afterBothRevocations keeps all that she could see at home, unless home forgets that she looked.
func afterBothRevocations(l legacy, c condition, ofLostKey bool) verdict {
	return afterRevocation(c.forgets)(l, c, ofLostKey)
}

// afterStandoff asks nothing to stay but restrictions, since the account is frozen until it is recovered.
func afterStandoff(l legacy, c condition, ofLostKey bool) verdict {
	if want := afterRevocation(true)(l, c, ofLostKey); ofLostKey && (want == ends || l.nature == restriction) {
		return want
	}
	return eitherWay
}

// afterConfinement leaves open what the key made before, since it confines itself and is no thief's for that.
func afterConfinement(l legacy, c condition, ofLostKey bool) verdict {
	switch {
	case !ofLostKey || l.nature == restriction:
		return stays
	case c.forgets: // No correction repeats a confinement. It waits for the follower.
	case l.nature == power && l.kind != 0:
		return ends
	}
	return eitherWay
}

func afterRecovery(l legacy, c condition, _ bool) verdict {
	switch {
	case l.nature == restriction:
		return stays
	case l.nature == reader && c.forgets:
		return eitherWay // The purse cannot remind home of a key that it never had.
	}
	return ends
}

var memberLegacies = []legacy{
	{name: "spending", nature: power, uses: uses{
		"pays at home":      func(s *scene) bool { return s.paysAtHome(s.maker, snack) },
		"pays at the purse": func(s *scene) bool { return s.paysAtPurse(s.maker, snack) },
	}},
	{name: "reading", nature: power, uses: uses{
		"reads at home":      func(s *scene) bool { return s.readsAtHome(s.maker) },
		"reads at the purse": func(s *scene) bool { return s.readsAtPurse(s.maker) },
	}},
	{name: "managing", kind: order.KindConfineKey, nature: power, uses: uses{
		"adds a key": func(s *scene) bool {
			return s.gives(s.ada.Address, order.AddKey{Key: s.Secret("another").Key()}, s.maker)
		},
		"sends the purse home": func(s *scene) bool { return s.gives(s.purseAddress(), order.SendHome{Region: holder}, s.maker) },
	}},
	{name: "cancelling", kind: order.KindCancel, nature: power, ready: (*scene).holdAPayment, uses: uses{"cancels her payment": (*scene).cancelsAtHome}},

	{name: "allowance", kind: order.KindStanding, nature: grant, make: (*scene).allowTopUps, uses: topsUp},
	{name: "allowance-in-place-of-hers", kind: order.KindStanding, nature: grant, uses: topsUp,
		ready: func(s *scene) { s.atHomeDoes(order.Standing{Region: holder, Cap: 1, Low: 1, High: 1}, s.kept) },
		make:  (*scene).allowTopUps},
	{name: "mandate", kind: order.KindGiveMandate, nature: grant, make: (*scene).giveRent, uses: collects},
	{name: "full-list-of-mandates", kind: order.KindGiveMandate, nature: grant, make: (*scene).fillMandates, uses: uses{
		"keeps her from giving one": func(s *scene) bool {
			return !s.account(s.ada).Frozen && !s.gives(s.ada.Address, s.rent("rent"), s.heir)
		},
	}},
	{name: "raise-of-the-limit", kind: order.KindSetLimit, nature: grant, ready: (*scene).limitHer, make: settingLimit(adasFunds), uses: raises},
	{name: "lifting-of-the-limit", kind: order.KindSetLimit, nature: grant, ready: (*scene).limitHer, make: settingLimit(0), uses: raises},

	{name: "added-key", kind: order.KindAddKey, nature: device, make: adding(order.AddKey{}), uses: spendsAs("added")},
	{name: "confined-key", kind: order.KindAddKey, nature: device, ready: (*scene).limitHer, make: adding(order.AddKey{Confined: true}), uses: spendsAs("added")},
	{name: "reading-key", kind: order.KindAddKey, nature: reader, make: adding(order.AddKey{ReadOnly: true}), uses: uses{
		"reads at home": func(s *scene) bool { return s.readsAtHome(s.Secret("added")) },
	}},
	{name: "added-keys-key", kind: order.KindAddKey, nature: device, uses: spendsAs("third"), make: throughAddedKey(func(s *scene, by *charter.Secret) {
		s.atHomeDoes(order.AddKey{Key: s.Secret("third").Key()}, by)
	})},
	{name: "added-keys-allowance", kind: order.KindStanding, nature: device, make: throughAddedKey((*scene).allowTopUps), uses: topsUp},
	{name: "added-keys-mandate", kind: order.KindGiveMandate, nature: device, make: throughAddedKey((*scene).giveRent), uses: collects},
	{name: "added-keys-raise", kind: order.KindSetLimit, nature: device, ready: (*scene).limitHer, make: throughAddedKey(settingLimit(0)), uses: raises},

	{name: "lower-limit", kind: order.KindSetLimit, nature: restriction, make: settingLimit(lowLimit), uses: uses{
		"holds at home": func(s *scene) bool { return s.account(s.ada).Limit.At(s.Now+aWhile) == lowLimit },
	}},
	{name: "revocation", kind: order.KindRevokeKey, nature: restriction,
		ready: func(s *scene) { adding(order.AddKey{})(s, s.kept) },
		make:  func(s *scene, by *charter.Secret) { s.atHomeDoes(order.RevokeKey{Key: s.Secret("added").Key()}, by) },
		uses:  opposite(spendsAs("added"))},
	{name: "end-of-an-allowance", kind: order.KindEndStanding, nature: restriction,
		ready: func(s *scene) { s.allowTopUps(s.kept) },
		make:  func(s *scene, by *charter.Secret) { s.atHomeDoes(order.EndStanding{Region: holder}, by) },
		uses:  opposite(topsUp)},
	{name: "end-of-a-mandate", kind: order.KindEndMandate, nature: restriction,
		ready: func(s *scene) { s.giveRent(s.kept) },
		make: func(s *scene, by *charter.Secret) {
			s.atHomeDoes(order.EndMandate{Payee: s.landlord().Account, Name: "rent"}, by)
		},
		uses: opposite(collects)},
}

var topsUp = uses{"draws on her account": func(s *scene) bool {
	for _, key := range []*charter.Secret{s.heir, s.maker, s.Secret("added")} {
		s.paysAtPurse(key, snack)
	}
	s.settle()
	return s.balance(s.ada) < s.held
}}

var collects = uses{"is collected": func(s *scene) bool { return s.collect("rent") }}

var raises = uses{
	"lets more leave home":      func(s *scene) bool { s.Now += aWhile; return s.paysAtHome(s.heir, overLimit) },
	"lets more leave the purse": func(s *scene) bool { s.Now += aWhile; return s.paysAtPurse(s.heir, overLimit) },
}

func spendsAs(name string) uses {
	return uses{
		"pays at home":       func(s *scene) bool { return s.paysAtHome(s.Secret(name), snack) },
		"reads at home":      func(s *scene) bool { return s.readsAtHome(s.Secret(name)) },
		"pays at the purse":  func(s *scene) bool { return s.paysAtPurse(s.Secret(name), snack) },
		"reads at the purse": func(s *scene) bool { return s.readsAtPurse(s.Secret(name)) },
	}
}

func opposite(of uses) uses {
	prevents := uses{}
	for name, works := range of {
		prevents["stops what "+name] = func(s *scene) bool { return !works(s) }
	}
	return prevents
}

func adding(add order.AddKey) func(*scene, *charter.Secret) {
	return func(s *scene, by *charter.Secret) {
		s.atHomeDoes(order.AddKey{Key: s.Secret("added").Key(), ReadOnly: add.ReadOnly, Confined: add.Confined}, by)
	}
}

func throughAddedKey(act func(*scene, *charter.Secret)) func(*scene, *charter.Secret) {
	return func(s *scene, by *charter.Secret) {
		adding(order.AddKey{})(s, by)
		act(s, s.Secret("added"))
	}
}

func settingLimit(daily charter.Amount) func(*scene, *charter.Secret) {
	return func(s *scene, by *charter.Secret) { s.atHomeDoes(order.SetLimit{Daily: daily}, by) }
}

func (s *scene) limitHer() { settingLimit(lowLimit)(s, s.kept) }

func (s *scene) atHomeDoes(body order.Body, by *charter.Secret) { s.does(s.ada.Address, body, by) }

func (s *scene) confine(key *charter.Secret) { s.atHomeDoes(order.ConfineKey{Key: key.Key()}, key) }

// revokeAtPurseBy takes any answer, since a purse that has yet to hear of the key calls it unknown.
func (s *scene) revokeAtPurseBy(by *charter.Secret) {
	s.gives(s.purseAddress(), order.RevokeKey{Key: s.lost.Key()}, by)
}

func (s *scene) purseAddress() charter.Address {
	account, _ := s.region(holder).View.Visitor(s.ada.Address)
	return charter.Address{Region: holder, Account: account}
}

func (s *scene) paysAtHome(by *charter.Secret, amount charter.Amount) bool {
	return s.gives(s.ada.Address, order.Pay{To: s.stalls[home-1].Address, Amount: amount}, by)
}

// paysAtPurse has an aunt fill the purse first, since a loss may have sent its money home.
func (s *scene) paysAtPurse(by *charter.Secret, amount charter.Amount) bool {
	if purse := s.purseAddress(); s.balance(person{Address: purse}) < amount {
		s.submit(s.sign(s.aunts[holder-1], order.Pay{To: purse, Amount: amount}))
	}
	return s.gives(s.purseAddress(), order.Pay{To: s.stalls[holder-1].Address, Amount: amount}, by)
}

func (s *scene) readsAtHome(by *charter.Secret) bool {
	return s.region(home).Access(s.ada.Account, by.Key()).MayRead
}

func (s *scene) readsAtPurse(by *charter.Secret) bool {
	return s.region(holder).Access(s.purseAddress().Account, by.Key()).MayRead
}

// holdAPayment leaves one of hers waiting under a cap.
func (s *scene) holdAPayment() {
	s.setCap(s.region(holder), 1)
	s.atHomeDoes(order.Pay{To: s.cai.Address, Amount: adasFunds / 2}, s.kept)
}

// cancelsAtHome makes another payment if a restore has settled the first.
func (s *scene) cancelsAtHome() bool {
	if len(slices.Collect(s.region(home).View.Pending(s.ada.Account))) == 0 {
		s.gives(s.ada.Address, order.Pay{To: s.cai.Address, Amount: price}, s.heir)
	}
	return s.cancel(person{s.ada.Address, s.maker})
}

// allowTopUps keeps the purse at its first load, so that it asks only once it is spent.
func (s *scene) allowTopUps(by *charter.Secret) {
	s.atHomeDoes(order.Standing{Region: holder, Cap: adasFunds, Low: firstLoad, High: adasFunds / 2}, by)
}

func (s *scene) landlord() person { return s.mules[home-1] }

func (s *scene) rent(name string) order.GiveMandate {
	return order.GiveMandate{Payee: s.landlord().Account, Name: name, Cap: snack, Every: order.Year}
}

func (s *scene) giveRent(by *charter.Secret) { s.atHomeDoes(s.rent("rent"), by) }

func (s *scene) collect(name string) bool {
	rows := []order.Charge{{From: s.ada.Account, Amount: 1}}
	return s.submit(s.sign(s.landlord(), order.Collect{Name: name, Period: order.Year.At(s.Now), Rows: rows}))
}

func (s *scene) fillMandates(by *charter.Secret) {
	for i := range ledger.MaxMandates {
		s.atHomeDoes(s.rent(fmt.Sprint("toll ", i)), by)
		demand(s.collect(fmt.Sprint("toll ", i)), "the scene cannot be set", "collect")
	}
}
