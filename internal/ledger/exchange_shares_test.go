package ledger_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// A large payment is more than any share of three regions keeps room for.
const large = 1 << 25

// forgeAllThatFits sends Holm ever smaller copies of an export in Skerry's name, which
// leave no room for one more large payment.
func forgeAllThatFits(s *story, export certificate.Export) {
	s.Helper()
	forger := certificatetest.NewSource(s.Network.Network, 1, 2, exports)
	export.Amount = charter.MaxAmount
	forger.Export(export)
	for export.Amount = charter.MaxAmount/2 + 1; export.Amount > 0; export.Amount /= 2 {
		forger.Export(export)
	}
	s.takes(s.holm, forger.Slice(0, forger.Size()), nil)
	s.holm.Restart(s.holm.Books)
	before := s.holm.View.Totals().Balances
	export.Amount = large // There is always room for a small payment.
	forger.Export(export)
	s.takes(s.holm, forger.Slice(forger.Size()-1, forger.Size()), nil)
	if s.holm.View.Totals().Balances != before {
		s.Fatal("there was room for more")
	}
}

func TestAShareHasNoRoomForOneUnitMoreThanItsSmallPayments(t *testing.T) {
	const share = charter.MaxAmount / 8
	s := tellAmong(t, 3)
	forger := certificatetest.NewSource(s.Network.Network, 1, 2, exports)
	small := share / 4 >> 24
	for _, amount := range []charter.Amount{share - share/4 + 1, share - share/4, small + 1, small} {
		forger.Export(certificate.Export{Payer: s.ben.Account, Payee: s.cai.Account, Amount: amount})
	}
	s.takes(s.holm, forger.Slice(0, forger.Size()), nil)
	s.has(s.cai, share-share/4+small)
}

func TestACapturedRegionCannotStopImportsFromOthersNorItsOwnAfterTheCure(t *testing.T) {
	s := tellAmong(t, 3)
	third, payee := s.Ledgers[2], s.holm.Member("dee", 0)
	forgeAllThatFits(s, certificate.Export{Payer: s.ben.Account, Payee: s.cai.Account})

	s.accepted(third.Member("eli", 7).Pay(payee, 7))
	third.Sail(s.holm)
	s.has(payee, 7)

	thief{story: s}.cure()
	s.Settle()
	s.accepted(s.ada.Pay(payee, 10))
	s.Settle()
	s.has(payee, 17)
}

func TestForgedMoneyInPursesCannotStopTheExportsOfTheirHosts(t *testing.T) {
	s := tellAmong(t, 3)
	third := s.Ledgers[2]
	payer, payee, accomplice := s.holm.Member("dee", 7+large), third.Member("eli", 0), third.Member("fay", 0)
	forgeAllThatFits(s, certificatetest.FoundingLoad(1, certificate.Export{Payer: s.ben.Account, Purpose: certificate.Purse, Keys: []charter.Key{s.ben.Secret.Key()}}))
	purse := s.ben.In(s.holm)
	for amount := charter.MaxAmount/2 + 1; amount > 0; amount /= 2 {
		purse.Pay(accomplice, amount)
		s.holm.Sail(third)
		third.Sail(s.holm)
	}
	if accomplice.Balance() == 0 {
		t.Fatal("the purse passed nothing on")
	}
	s.accepted(payer.Pay(payee, 7))
	s.accepted(payer.Pay(payee, large)) // A small one would fit even a full share.
	s.holm.Sail(third)
	s.has(payee, 7+large)
}

// launder has Cai, who is the thief's accomplice on Holm, pass on all that a third region will take.
func launder(s *story, to ledgertest.Member) {
	for amount := charter.MaxAmount/2 + 1; amount > 0; amount /= 2 {
		s.cai.Pay(to, amount)
		s.holm.Sail(to.Region)
		to.Region.Sail(s.holm)
	}
}

func TestTheLargestForgeriesCanBeBookedThoughTheyWerePassedOn(t *testing.T) {
	s := tellAmong(t, 3)
	third := s.Ledgers[2]
	payer, payee := third.Member("eli", 7), s.holm.Member("dee", 0)
	forgeAllThatFits(s, certificate.Export{Payer: s.ben.Account, Payee: s.cai.Account})
	forged := s.cai.Balance()
	launder(s, third.Member("fay", 0))

	thief{story: s}.cure()
	s.Settle()
	var held recovery.Confirmations
	if err := held.Add(s.Charter, slices.Concat(s.skerry.Confirm(s.holm), s.holm.Confirm(s.skerry))); err != nil {
		t.Fatal(err)
	}
	s.accepted(s.holm.AsTrustees(order.Reconcile{Exports: recovery.Corrections(s.Charter, s.holm.ID, &held).Corrections}))
	if loss := s.holm.View.Totals().Loss; loss != -forged {
		t.Errorf("%d was forged and passed on, and the loss is %d", forged, loss)
	}
	s.accepted(payer.Pay(payee, 7))
	s.Settle()
	s.has(payee, 7)
}

func TestAnAccompliceWithForgedMoneyCannotStopHisRegionsExports(t *testing.T) {
	s := tellAmong(t, 3)
	third := s.Ledgers[2]
	payer, payee := s.holm.Member("dee", 7), third.Member("eli", 0)
	forgeAllThatFits(s, certificate.Export{Payer: s.ben.Account, Payee: s.cai.Account})
	launder(s, third.Member("fay", 0))
	s.accepted(payer.Pay(payee, 7))
	s.holm.Sail(third)
	s.has(payee, 7)
}

func TestAnAccompliceWithForgedMoneyCannotStopHisRegionsLargeExports(t *testing.T) {
	s := tellOf(t, ledgertest.NewCapped(3, 100*large))
	third := s.Ledgers[2]
	payer, payee := s.holm.Member("dee", large), third.Member("eli", 0)
	forgeAllThatFits(s, certificate.Export{Payer: s.ben.Account, Payee: s.cai.Account})
	launder(s, third.Member("fay", 0))
	s.accepted(payer.Pay(payee, large))
	s.holm.Sail(third)
	third.Unload([][]byte{s.SetInflowCap(100 * large)}) // Like any rich member, he can use up the cap until it is renewed.
	s.holm.Sail(third)
	s.has(payee, large)
}

func TestMoneyThatGoesRoundThreeRegionsUsesUpNoShare(t *testing.T) {
	const fortune = charter.MaxAmount / 32
	n := ledgertest.New(3)
	ring := []ledgertest.Member{n.Ledgers[0].Member("ada", fortune), n.Ledgers[1].Member("ben", 0), n.Ledgers[2].Member("cai", 0)}
	for hop := range 30 {
		payee := ring[(hop+1)%3]
		receipt := ring[hop%3].Order(order.Pay{To: payee.Address(), Amount: fortune})
		n.Settle()
		if receipt.Refusal != ledger.Accepted || payee.Balance() != fortune {
			t.Fatalf("at hop %d the payee has %d", hop, payee.Balance())
		}
	}
}
