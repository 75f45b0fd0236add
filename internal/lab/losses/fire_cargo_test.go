package losses

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A seenImport reaches a region just before it burns.
type seenImport struct {
	name string
	// kind is an export's purpose, or a control record's type.
	kind  string
	into  charter.RegionID
	ready func(*scene)
	send  func(*scene) // acts only in the other region
	shows func(*scene) bool
}

var seenImports = []seenImport{
	{name: "payment", kind: certificate.Payment.String(), into: holder, send: (*scene).adaPaysCai,
		shows: func(s *scene) bool { return s.balance(s.cai) == caisFunds+price }},
	{name: "payment-from-a-purse", kind: certificate.Payment.String(), into: home, send: func(s *scene) { s.pursePaysHome() },
		shows: func(s *scene) bool { return s.balance(s.landlord()) == snack }},
	{name: "load", kind: certificate.Purse.String(), into: holder,
		send:  func(s *scene) { s.atHomeDoes(order.LoadPurse{Region: holder, Amount: laterLoad}, s.kept) },
		shows: purseHolds(firstLoad + laterLoad)},
	{name: "homecoming", kind: certificate.Homecoming.String(), into: home, send: func(s *scene) { s.sendPurseHome() }, shows: (*scene).purseIsHome},
	{name: "top-up", kind: certificate.Grant.String(), into: holder,
		ready: func(s *scene) { s.keepTopped(); s.paysAtPurse(s.kept, snack); s.loadBoat(s.region(holder)) },
		send:  func(s *scene) { s.land() },
		shows: purseHolds(adasFunds / 2)},
	{name: "refund", kind: certificate.Refund.String(), into: holder, ready: (*scene).caiPaysAda,
		send:  func(s *scene) { s.atHomeDoes(s.refundToCai(), s.kept) },
		shows: func(s *scene) bool { return s.balance(s.cai) == caisFunds-price+partRefund }},
	{name: "adjustment", kind: certificate.Adjustment.String(), into: holder,
		send: func(s *scene) {
			settlement := order.Adjustment{Kind: order.Settle, Account: s.ada.Account, Other: s.cai.Address, Amount: snack}
			s.book(s.region(home), order.Reconcile{Adjustments: []order.Adjustment{settlement}})
		},
		shows: func(s *scene) bool { return s.balance(s.cai) == caisFunds+snack }},

	{name: "delivery", kind: "Outcome", into: home,
		ready: func(s *scene) { s.adaPaysCai(); s.loadBoat(s.region(home)) },
		send:  func(s *scene) { s.land() },
		shows: func(s *scene) bool {
			return len(slices.Collect(s.region(home).View.Pending(s.ada.Account))) == 0 && s.balance(s.ada) == adasFunds-firstLoad-price
		}},
	{name: "refusal", kind: "Outcome", into: home,
		ready: func(s *scene) { s.closeShop(); s.adaPaysCai(); s.loadBoat(s.region(home)) },
		send:  func(s *scene) { s.land() },
		shows: func(s *scene) bool { return s.balance(s.ada) == adasFunds-firstLoad }},
	{name: "cancel", kind: "CancelRequest", into: holder,
		ready: func(s *scene) { s.holdAPayment(); s.settle() },
		send:  func(s *scene) { s.cancel(s.ada) },
		shows: func(s *scene) bool { s.setCap(s.region(holder), 0); s.settle(); return s.balance(s.cai) == caisFunds }},
	{name: "allowance", kind: "Standing", into: holder, send: func(s *scene) { s.allowTopUps(s.kept) },
		shows: func(s *scene) bool { return !s.drawsNothing() }},
	{name: "request-for-a-top-up", kind: "TopUpRequest", into: home, ready: (*scene).keepTopped,
		send:  func(s *scene) { s.paysAtPurse(s.kept, snack) },
		shows: func(s *scene) bool { s.settle(); return purseHolds(adasFunds / 2)(s) }},
	{name: "revocation", kind: "VisitorChange", into: holder, send: func(s *scene) { s.atHomeDoes(revokingLost(s), s.kept) },
		shows: func(s *scene) bool { return !s.paysAtPurse(s.lost, snack) }},
	{name: "freeze", kind: "VisitorChange", into: holder, send: func(s *scene) { s.submit(byRegistrars(freezing(true))(s)) },
		shows: func(s *scene) bool { return !s.paysAtPurse(s.kept, snack) }},
	{name: "limit", kind: "VisitorChange", into: holder, send: (*scene).limitHer,
		shows: func(s *scene) bool { return !s.paysAtPurse(s.kept, overLimit) }},
	{name: "recall", kind: "Recall", into: holder, send: func(s *scene) { s.atHomeDoes(order.SendHome{Region: holder}, s.kept) }, shows: purseHolds(0)},
	{name: "report-of-a-revocation", kind: "RevocationReport", into: home, send: func(s *scene) { s.revokeAtPurseBy(s.kept) },
		shows: func(s *scene) bool { return !s.paysAtHome(s.lost, snack) }},
}

// showsNothing says of the other kinds of record why no member could miss one.
var showsNothing = map[string]string{
	"TopUpDecline":      "it moves nothing, and the purse asks again in the new generation",
	"RevocationDecline": "the report is made again in the new generation, and answered again",
	"KeylessReport":     "the purse reports again when its keys are restated",
	"AllRestated":       "each generation has its own",
	"Switched":          "it is about records of level 1, which a new generation has none of",
	"KeyHistory":        "it is of level 1",
	"SendHome":          "it is of level 1",
	"NothingLeft":       "it is of level 1",
}

// An outflow is a way for money to leave a region.
type outflow struct {
	name    string
	purpose certificate.Purpose
	from    charter.RegionID
	ready   func(*scene)
	cause   func(*scene) // takes any answer
}

var outflows = []outflow{
	{name: "payment", purpose: certificate.Payment, from: home,
		cause: func(s *scene) { s.gives(s.ada.Address, order.Pay{To: s.cai.Address, Amount: price}, s.kept) }},
	{name: "payroll", purpose: certificate.Payment, from: home, cause: func(s *scene) { s.gives(s.ada.Address, s.runAbroad(), s.kept) }},
	{name: "treasurys-payment", purpose: certificate.Payment, from: home,
		cause: func(s *scene) { s.officially(order.Pay{To: s.cai.Address, Amount: price}, s.Regions[home].Treasurer) }},
	{name: "purses-payment", purpose: certificate.Payment, from: holder, cause: func(s *scene) { s.pursePaysHome() }},
	{name: "refund", purpose: certificate.Refund, from: home, ready: (*scene).caiPaysAda,
		cause: func(s *scene) { s.gives(s.ada.Address, s.refundToCai(), s.kept) }},
	{name: "load", purpose: certificate.Purse, from: home,
		cause: func(s *scene) { s.gives(s.ada.Address, order.LoadPurse{Region: holder, Amount: laterLoad}, s.kept) }},
	{name: "top-up", purpose: certificate.Grant, from: home, ready: (*scene).keepTopped, cause: func(s *scene) { s.paysAtPurse(s.kept, snack) }},
	{name: "top-up-under-a-new-allowance", purpose: certificate.Grant, from: home, cause: func(s *scene) {
		s.gives(s.ada.Address, order.Standing{Region: holder, Cap: adasFunds, Low: adasFunds, High: adasFunds}, s.kept)
	}},
	{name: "treasurys-top-up", purpose: certificate.Grant, from: home,
		ready: func(s *scene) {
			s.does(treasuryOf(holder), order.Standing{Region: home, Cap: 1, Low: 1, High: 1}, s.Regions[holder].Treasurer)
			s.does(treasuryOf(home), order.Standing{Region: holder, Cap: treasuryFunds, Low: treasuryFunds, High: treasuryFunds}, s.Regions[home].Treasurer)
		},
		cause: func(s *scene) {
			s.gives(treasuryOf(holder), order.Pay{To: s.cai.Address, Amount: snack}, s.Regions[holder].Treasurer)
		}},
	{name: "purse-sent-home", purpose: certificate.Homecoming, from: holder, cause: func(s *scene) { s.sendPurseHome() }},
	{name: "recalled-purse", purpose: certificate.Homecoming, from: holder,
		cause: func(s *scene) { s.gives(s.ada.Address, order.SendHome{Region: holder}, s.kept) }},
	{name: "gift-to-a-purse-that-forwards", purpose: certificate.Homecoming, from: holder, ready: func(s *scene) { s.sendPurseHome() },
		cause: func(s *scene) { s.submit(s.sign(s.aunts[holder-1], order.Pay{To: s.purseAddress(), Amount: present})) }},
	{name: "purse-that-is-replaced", purpose: certificate.Homecoming, from: holder, cause: func(s *scene) {
		for i := range certificate.MaxLinks + 1 {
			s.gives(s.ada.Address, order.AddKey{Key: s.Secret("phone", s.step, i).Key()}, s.kept)
		}
		s.gives(s.ada.Address, order.LoadPurse{Region: holder, Amount: laterLoad}, s.kept)
	}},
}

func purseHolds(amount charter.Amount) func(*scene) bool {
	return func(s *scene) bool { return s.balance(person{Address: s.purseAddress()}) == amount }
}

func (s *scene) adaPaysCai() { s.atHomeDoes(order.Pay{To: s.cai.Address, Amount: price}, s.kept) }

func (s *scene) pursePaysHome() bool {
	return s.gives(s.purseAddress(), order.Pay{To: s.landlord().Address, Amount: snack}, s.kept)
}

func (s *scene) sendPurseHome() bool {
	return s.gives(s.purseAddress(), order.SendHome{Region: holder}, s.kept)
}
