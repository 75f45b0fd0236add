package losses

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Home has two registrars and a treasurer who stay, and one more officer whose key is lost. An operator is the only one.
var officerTroupe = troupe{
	legacies: officerLegacies,
	losses:   officerLosses,
	begin: func(l legacy) *scene {
		s := newScene()
		s.kept = map[office]*charter.Secret{registrar: s.Regions[home].Registrars[0], treasurer: s.Regions[home].Treasurer}[l.office]
		return s
	},
	appoint: func(s *scene, l legacy) {
		s.amendHome(func(r *charter.Region) {
			switch l.office {
			case registrar:
				r.Registrars = append(slices.Clone(r.Registrars), s.lost.Key())
			case treasurer:
				r.Treasurers = append(slices.Clone(r.Treasurers), s.lost.Key())
			case operator:
				r.Operators = []charter.Key{s.lost.Key()}
			}
		})
	},
	payer: func(*scene) person { return person{Address: treasuryOf(home)} },
}

type office int

const (
	registrar office = iota + 1
	treasurer
	operator
)

var officerLosses = []keyLoss{
	{name: "suspended", lose: (*scene).suspendOfficer, verdict: afterSuspension},
	{name: "dismissed", lose: (*scene).dismissOfficer, verdict: afterDismissal},
	{name: "suspended-and-dismissed", lose: (*scene).suspendOfficer, then: (*scene).dismissOfficer, verdict: afterSuspension},
}

func afterSuspension(l legacy, c condition, ofLostKey bool) verdict {
	if c.forgets { // No other region hears of it. It waits for the follower.
		return eitherWay
	}
	return afterOffice(l, c, ofLostKey)
}

// afterDismissal leaves an operator's settings to her successor, who can change them at once.
func afterDismissal(l legacy, c condition, ofLostKey bool) verdict {
	if l.office == operator {
		return eitherWay
	}
	return afterOffice(l, c, ofLostKey)
}

// afterOffice asks nothing of the others' grants. A treasurer's loss may end them all, and a restore ends some.
func afterOffice(l legacy, _ condition, ofLostKey bool) verdict {
	switch {
	case !ofLostKey:
		return eitherWay
	case l.nature == restriction || l.nature == deed:
		return stays
	}
	return ends
}

var officerLegacies = []legacy{
	{name: "treasurers-own-rights", office: treasurer, nature: power, uses: uses{
		"pays":  func(s *scene) bool { return s.officially(order.Pay{To: s.landlord().Address, Amount: snack}, s.maker) },
		"reads": func(s *scene) bool { return s.readsTreasury(s.maker) },
	}},
	{name: "treasurys-allowance", kind: order.KindStanding, office: treasurer, nature: grant, make: treasuryAllows(false), uses: drawsOnTreasury},
	{name: "treasurys-approved-allowance", kind: order.KindStanding, office: treasurer, nature: grant, make: treasuryAllows(true), uses: drawsOnTreasury},
	{name: "treasurys-reader", kind: order.KindAddKey, office: treasurer, nature: reader,
		make: officialAct(func(s *scene) order.Body { return order.AddKey{Key: s.Secret("added").Key(), ReadOnly: true} }),
		uses: uses{"reads": func(s *scene) bool { return s.readsTreasury(s.Secret("added")) }}},
	{name: "proposal", kind: order.KindPropose, office: treasurer, nature: grant, make: (*scene).propose, uses: uses{
		"is paid on a registrar's approval": func(s *scene) bool { return s.countersigned(s.secondRegistrar()) },
		"is paid on a treasurer's approval": func(s *scene) bool { return s.countersigned(s.kept) },
	}},
	{name: "treasurers-letter", kind: order.KindLetters, office: treasurer, nature: grant, ready: (*scene).openUnclaimed, make: (*scene).printLetter, uses: claims},
	{name: "treasurers-request-to-suspend", kind: order.KindSuspend, office: treasurer, nature: grant, make: officialAct(suspendingOperator), uses: suspends},

	{name: "registrars-own-rights", office: registrar, nature: power, uses: uses{
		"freezes": func(s *scene) bool { return s.officially(order.Freeze{Account: s.ada.Account, Frozen: true}, s.maker) },
	}},
	{name: "registrars-key-as-the-treasurys-reader", kind: order.KindAddKey, office: registrar, nature: power,
		make: func(s *scene, by *charter.Secret) {
			s.does(treasuryOf(home), order.AddKey{Key: by.Key(), ReadOnly: true}, s.Regions[home].Treasurer)
		},
		uses: uses{"reads": func(s *scene) bool { return s.readsTreasury(s.maker) }}},
	{name: "invitation", kind: order.KindInvite, office: registrar, nature: grant, make: officialAct(inviting), uses: enrols},
	{name: "registrars-letter", kind: order.KindLetters, office: registrar, nature: grant, ready: (*scene).openUnclaimed, make: (*scene).printLetter, uses: claims},
	{name: "registrars-request-to-suspend", kind: order.KindSuspend, office: registrar, nature: grant, make: officialAct(suspendingOperator), uses: suspends},
	{name: "hand-over", kind: order.KindNote, office: registrar, nature: grant, make: (*scene).beginHandover, uses: uses{
		"is completed by a second registrar": func(s *scene) bool { return s.countersigned(s.secondRegistrar()) },
	}},

	{name: "freeze", kind: order.KindFreeze, office: registrar, nature: restriction,
		make: officialAct(func(s *scene) order.Body { return order.Freeze{Account: s.ada.Account, Frozen: true} }),
		uses: uses{"stops her paying": func(s *scene) bool { return !s.paysAtHome(s.ada.secret, snack) }}},
	{name: "closure", kind: order.KindClose, office: registrar, nature: restriction,
		make: officialAct(func(s *scene) order.Body { return order.Close{Account: s.stalls[home-1].Account} }),
		uses: uses{"stops its being paid": func(s *scene) bool { return !s.paysAtHome(s.ada.secret, snack) }}},
	{name: "granted-limit", kind: order.KindGrantLimit, office: registrar, nature: restriction,
		make: officialAct(func(s *scene) order.Body { return order.GrantLimit{Account: s.ada.Account, Daily: lowLimit} }),
		uses: uses{"holds": func(s *scene) bool { return !s.paysAtHome(s.ada.secret, overLimit) }}},
	{name: "withdrawal-of-an-invitation", kind: order.KindWithdraw, office: registrar, nature: restriction,
		ready: func(s *scene) { officialAct(inviting)(s, s.kept) },
		make:  officialAct(func(s *scene) order.Body { return order.Withdraw{Invitation: s.Secret("invitation").Key()} }),
		uses:  opposite(enrols)},

	{name: "opened-account", kind: order.KindOpen, office: registrar, nature: deed, uses: belongsToNewcomer,
		make: officialAct(func(s *scene) order.Body {
			return order.Open{Members: []order.Member{{Key: s.Secret("newcomer").Key(), Name: "eve"}}}
		})},
	{name: "claimed-account", kind: order.KindClaim, office: registrar, nature: deed, uses: belongsToNewcomer,
		ready: (*scene).printFirstLetter,
		make:  officialAct((*scene).claim)},
	{name: "recovered-account", kind: order.KindRecover, office: registrar, nature: deed, uses: belongsToNewcomer,
		make: func(s *scene, by *charter.Secret) {
			s.does(treasuryOf(home), order.Recover{Account: s.landlord().Account, Key: s.Secret("newcomer").Key()}, by, s.secondRegistrar())
		}},
	{name: "budget", kind: order.KindSetBudget, office: registrar, nature: deed,
		make: func(s *scene, by *charter.Secret) {
			s.does(treasuryOf(home), order.SetBudget{Account: s.ada.Account, Times: 2}, by, s.secondRegistrar())
		},
		uses: uses{"is doubled": func(s *scene) bool { return s.region(home).Budget(s.ada.Account) == 2 }}},
	{name: "card", kind: order.KindFileCards, office: registrar, nature: deed,
		make: officialAct(func(s *scene) order.Body {
			return order.FileCards{Cards: []order.Card{{Account: s.ada.Account, Number: "7"}}}
		}),
		uses: uses{"is on file": func(s *scene) bool {
			return string(s.region(home).View.Card(s.region(home).Slot(s.ada.Account)).Number) == "7"
		}}},

	{name: "stand-in-follower", office: operator, nature: grant, make: (*scene).allowBackups, uses: uses{
		"may follow": func(s *scene) bool { return s.region(home).View.Follower().Key == s.Secret("stand-in").Key() },
	}},
	{name: "backup-key", office: operator, nature: grant, make: (*scene).allowBackups, uses: uses{
		"opens the follower's copy": func(s *scene) bool { return s.region(home).View.Follower().Recipients == "his" },
	}},
	{name: "pause", office: operator, nature: grant, make: (*scene).pauseLinks, uses: uses{
		"stops the links": func(s *scene) bool { return s.region(home).Pauses().Covers(holder) },
	}},
}

// drawsOnTreasury has the holder's treasury consent, and spend all that it has.
var drawsOnTreasury = uses{"draws on the treasury": func(s *scene) bool {
	theirs := s.region(holder).Treasury()
	s.does(treasuryOf(holder), order.Standing{Region: home, Cap: 1, Low: 1, High: 1}, theirs.Secret)
	s.does(treasuryOf(holder), order.Pay{To: s.cai.Address, Amount: theirs.Balance()}, theirs.Secret)
	s.settle()
	return s.region(home).Treasury().Balance() < s.held
}}

var claims = uses{"claims the account": func(s *scene) bool { return s.officially(s.claim(), s.secondRegistrar()) }}

var suspends = uses{"counts beside a second": func(s *scene) bool {
	s.officially(suspendingOperator(s), s.Regions[home].Treasurer)
	return slices.Contains(s.region(home).Suspended(), s.Regions[home].Operator.Key())
}}

var enrols = uses{"opens an account": (*scene).enrol}

func (s *scene) enrol() bool { return s.submit(s.signEnrolment()) }

func (s *scene) signEnrolment() *order.Signed {
	invitation := s.Secret("invitation")
	enrolment := s.region(home).Sign(charter.Treasury, order.Enrol{Key: s.Secret("newcomer").Key()}, invitation).Order
	enrolment.ID = order.EnrolID(invitation.Key())
	return must(enrolment.Sign(invitation))
}

var belongsToNewcomer = uses{"is the newcomer's": func(s *scene) bool {
	return len(s.region(home).View.AccountsOf(s.Secret("newcomer").Key(), 1)) == 1
}}

func treasuryOf(region charter.RegionID) charter.Address {
	return charter.Address{Region: region, Account: charter.Treasury}
}

func (s *scene) officially(body order.Body, by ...*charter.Secret) bool {
	return s.gives(treasuryOf(home), body, by...)
}

func officialAct(body func(*scene) order.Body) func(*scene, *charter.Secret) {
	return func(s *scene, by *charter.Secret) { s.does(treasuryOf(home), body(s), by) }
}

func (s *scene) secondRegistrar() *charter.Secret { return s.Regions[home].Registrars[1] }

func (s *scene) readsTreasury(by *charter.Secret) bool {
	return s.region(home).Access(charter.Treasury, by.Key()).MayRead
}

func (s *scene) amendHome(change func(*charter.Region)) {
	region := *s.Charter.Region(home)
	change(&region)
	s.announce(s.region(home), s.Amend(region))
}

func (s *scene) suspendOfficer() {
	s.does(treasuryOf(home), order.Suspend{Officer: s.lost.Key()}, s.Regions[home].Registrars...)
}

func (s *scene) dismissOfficer() {
	without := func(keys []charter.Key) []charter.Key {
		return slices.DeleteFunc(slices.Clone(keys), func(key charter.Key) bool { return key == s.lost.Key() })
	}
	s.amendHome(func(r *charter.Region) {
		r.Registrars, r.Treasurers = without(r.Registrars), without(r.Treasurers)
		if slices.Contains(r.Operators, s.lost.Key()) {
			r.Operators = []charter.Key{s.Secret("successor").Key()}
		}
	})
}

func treasuryAllows(approved bool) func(*scene, *charter.Secret) {
	return func(s *scene, by *charter.Secret) {
		signers := []*charter.Secret{by}
		if approved {
			signers = append(signers, s.secondRegistrar())
		}
		s.does(treasuryOf(home), order.Standing{Region: holder, Cap: treasuryFunds, Low: snack, High: firstLoad}, signers...)
	}
}

func (s *scene) propose(by *charter.Secret) {
	s.announce(s.region(home), s.SetTreasuryLimit(lowLimit))
	demand(s.submit(s.signProposal(by)), "the scene cannot be set", "propose")
}

func (s *scene) signProposal(by *charter.Secret) *order.Signed {
	draft := s.region(home).Sign(charter.Treasury, order.Pay{To: s.landlord().Address, Amount: overLimit}, by).Order
	draft.ID, draft.NotAfter = draft.ID.AsDraft(order.KindPay), s.Now+aWhile
	s.paper = must(draft.Sign(by))
	return s.region(home).Sign(charter.Treasury, order.Propose{Title: "roof", Orders: s.paper.Append(nil)}, by)
}

func (s *scene) beginHandover(by *charter.Secret) {
	s.paper = s.region(home).Sign(charter.Treasury, order.Recover{Account: s.ada.Account, Key: s.Secret("newcomer").Key()}, by)
	s.does(treasuryOf(home), order.Note{Errand: order.Recovery, Account: s.ada.Account, Draft: s.paper.Bytes()}, by)
}

func (s *scene) countersigned(by *charter.Secret) bool {
	return s.submit(must(s.paper.Order.Sign(s.maker, by)))
}

func inviting(s *scene) order.Body {
	return order.Invite{Invitation: s.Secret("invitation").Key(), Name: "eve"}
}

func suspendingOperator(s *scene) order.Body {
	return order.Suspend{Officer: s.Regions[home].Operator.Key()}
}

func (s *scene) openUnclaimed() {
	opened := s.region(home).AsRegistrars(order.Open{Members: []order.Member{{Key: order.MemberHash{1}.Placeholder(), Name: "eve"}}})
	s.subject = charter.AccountID(opened.Number)
}

func (s *scene) printLetter(by *charter.Secret) {
	s.does(treasuryOf(home), order.Letters{Letters: []order.Letter{{Account: s.subject, Number: 1, Key: s.Secret("letter").Key()}}}, by)
}

func (s *scene) claim() order.Body {
	return order.NewClaim(s.Charter.Network, charter.Address{Region: home, Account: s.subject}, s.Secret("newcomer").Key(), s.Secret("letter"))
}

// allowBackups puts the lost operator's grant in place of the office's.
func (s *scene) allowBackups(by *charter.Secret) {
	r := s.region(home)
	grant := r.View.Follower()
	grant.Number, grant.Card, grant.Awaited = 1, s.Secret("follower").Key(), true
	grant.Key, grant.Operator, grant.Recipients = grant.Card, s.Regions[home].Operator.Key(), "the office's"
	r.ReplaceFollower(r.View.Follower(), grant)
	r.Flush()
	grant = r.View.Follower()
	grant.Number, grant.Key, grant.Operator, grant.Recipients = 2, s.Secret("stand-in").Key(), by.Key(), "his"
	r.ReplaceFollower(r.View.Follower(), grant)
	r.Flush()
}

func (s *scene) pauseLinks(*charter.Secret) {
	s.region(home).SetPaused(0, true, nil)
	s.region(home).Flush()
}
