package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func (s *story) loadPurse(amount charter.Amount) {
	s.Helper()
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: amount}))
}

func TestAPurseIsSpentThroughASplitAndTheRestComesHome(t *testing.T) {
	s := tell(t)
	s.loadPurse(60)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, 0, 1), nil)
	purse := s.ada.In(s.holm)
	s.refused(s.ada.Pay(s.ben, 41), ledger.InsufficientFunds)
	s.accepted(purse.Pay(s.cai, 25))
	s.refused(purse.Order(order.AddKey{Key: charter.Key{1}}), ledger.NotForVisitors)
	s.refused(purse.Order(order.LoadPurse{Region: 1, Amount: 1}), ledger.NotForVisitors)
	s.accepted(purse.Order(order.SendHome{Region: s.holm.ID}))
	s.skerry.AsRegistrars(order.Close{Account: s.ada.Account})
	s.Settle()
	s.has(purse, 0)
	s.has(s.ada, 75)
}

func TestARecallThatOvertakesALoadStillBringsItHome(t *testing.T) {
	s := tell(t)
	s.refused(s.ada.Order(order.SendHome{Region: s.holm.ID}), ledger.NoPurse)
	s.loadPurse(10)
	s.Settle()
	s.loadPurse(20)
	s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
	s.Settle()
	s.exportIs(1, ledger.Refunded, certificate.Recalled)
	s.has(s.ada, 100)
	s.loadPurse(5)
	s.Settle()
	s.has(s.ada.In(s.holm), 5)
}

func TestALateLoadCannotBringBackALostKey(t *testing.T) {
	s := tell(t)
	s.loadPurse(10)
	phone := s.Secret("new phone")
	s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: phone.Key()})
	s.skerry.Sail(s.holm) // Control goes first.
	s.mayNotSpend(s.ada.In(s.holm))
	s.accepted(with(s.ada.In(s.holm), phone).Pay(s.cai, 10))
}

func TestAFreezeFollowsTheMemberInAnyOrder(t *testing.T) {
	s := tell(t)
	s.loadPurse(10)
	for _, frozen := range []bool{true, false, true} {
		s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Frozen: frozen})
	}
	s.takes(s.holm, s.skerry.Slice(s.holm, control, 2, 3), nil)
	s.Settle()
	s.refused(s.ada.In(s.holm).Pay(s.cai, 1), ledger.AccountFrozen)
}

func TestAKeyRevokedAtThePurseStaysRevoked(t *testing.T) {
	s := tell(t)
	tablet := s.Secret("tablet")
	s.ada.Order(order.AddKey{Key: tablet.Key()})
	s.loadPurse(10)
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(order.RevokeKey{Key: tablet.Key()}))
	s.loadPurse(10)
	s.Settle()
	s.mayNotSpend(with(s.ada.In(s.holm), tablet))
}

func TestAStandingAllowanceTopsUpUntilItsCap(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 70, Low: 10, High: 30}))
	s.Settle()
	purse := s.ada.In(s.holm)
	for _, step := range []struct{ spend, then charter.Amount }{{20, 10}, {5, 30}, {30, 15}, {15, 0}} {
		s.accepted(purse.Pay(s.cai, step.spend))
		s.holm.Restart(s.holm.Books)
		s.Settle()
		s.has(purse, step.then)
	}
	s.has(s.ada, 30)
}

func TestOneTopUpIsOutstandingAtATimeAndGrantedOnce(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 100, Low: 20, High: 30})
	s.Settle()
	purse, before := s.ada.In(s.holm), s.holm.Size(s.holm.Stream(1, control))
	for range 3 {
		s.accepted(purse.Pay(s.cai, 6))
		s.accepted(purse.Pay(s.cai, 1))
	}
	if asked := s.holm.Size(s.holm.Stream(1, control)) - before; asked != 1 {
		t.Fatalf("%d requests are outstanding", asked)
	}
	request := s.holm.Load(s.skerry, control)
	s.skerry.Unload(request)
	s.skerry.Unload(request)
	s.has(s.ada, 100-30-13)
}

func TestAGrantThatComesBackRestoresTheCap(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 30, Low: 10, High: 30})
	s.skerry.Sail(s.holm)
	s.holm.Sail(s.skerry)
	s.accepted(s.cancel(s.ada, 0))
	s.Settle()
	s.has(s.ada, 100)
	if granted, asked := s.skerry.View.Standings(s.ada.Account)[0].Granted, s.holm.View.Allowances(s.ada.In(s.holm).Account)[0].Asked; granted != 0 || asked != 0 {
		t.Errorf("%d granted and %d asked for", granted, asked)
	}
}

func TestAGrantUnderEarlierTermsThatComesBackDoesNotWidenTheNewCap(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 30, Low: 10, High: 30}))
	s.skerry.Sail(s.holm)
	s.holm.Sail(s.skerry)
	s.has(s.ada, 70)
	s.accepted(s.cancel(s.ada, 0))
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 20, Low: 10, High: 50}))
	s.Settle()
	s.exportIs(0, ledger.Refunded, certificate.Cancelled)
	granted := s.skerry.View.Standings(s.ada.Account)[0].Granted
	if granted < 0 || granted > 20 {
		t.Fatalf("%d of a cap of 20 counts as granted", granted)
	}
	s.has(s.ada, 100-granted)
}

func TestARevokedAllowanceDeclinesARequestThatCrossedIt(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 30, Low: 10, High: 30})
	s.skerry.Sail(s.holm)
	s.accepted(s.ada.Order(order.EndStanding{Region: s.holm.ID}))
	s.refused(s.ada.Order(order.EndStanding{Region: s.holm.ID}), ledger.NoStanding)
	s.holm.Sail(s.skerry)
	s.Settle()
	s.has(s.ada, 100)
	if held := s.holm.View.Allowances(s.ada.In(s.holm).Account)[0]; !held.Ended || held.Asked != 0 {
		t.Errorf("the allowance is %+v", held)
	}
}

func TestATreasuryTopsUpAnotherTreasury(t *testing.T) {
	s := tell(t)
	s.skerry.AsTrustees(order.Issue{Number: 9, Amount: 500})
	s.accepted(s.skerry.Treasury().Order(order.Standing{Region: s.holm.ID, Cap: 1000, Low: 100, High: 300}))
	s.Settle()
	s.accepted(s.holm.Treasury().Order(order.Standing{Region: s.skerry.ID, Cap: 1, Low: 1, High: 1}))
	s.Settle()
	s.accepted(s.holm.Treasury().Pay(s.cai, 300))
	s.Settle()
	s.has(s.holm.Treasury(), 200)
	s.has(s.skerry.Treasury(), 0)
}

func TestATreasuryThatHasAlreadyAgreedAsksAsSoonAsTheTermsArrive(t *testing.T) {
	s := tell(t)
	s.skerry.AsTrustees(order.Issue{Number: 9, Amount: 500})
	s.accepted(s.holm.Treasury().Order(order.Standing{Region: s.skerry.ID, Cap: 1, Low: 1, High: 1}))
	s.Settle()
	s.accepted(s.skerry.Treasury().Order(order.Standing{Region: s.holm.ID, Cap: 1000, Low: 100, High: 300}))
	s.Settle()
	s.has(s.holm.Treasury(), 300)
	s.has(s.skerry.Treasury(), 200)
}

// A request is for the high mark less the balance, and even its absence says that the balance is above the low mark.
func TestATreasuryTellsItsBalanceToNoRegionThatItsTreasurerHasNotChosen(t *testing.T) {
	for _, chosenOnce := range []bool{false, true} {
		s := tell(t)
		s.skerry.AsTrustees(order.Issue{Number: 9, Amount: 500})
		s.holm.AsTrustees(order.Issue{Number: 10, Amount: 123})
		if chosenOnce {
			s.accepted(s.holm.Treasury().Order(order.Standing{Region: s.skerry.ID, Cap: 1, Low: 1, High: 1}))
			s.accepted(s.holm.Treasury().Order(order.EndStanding{Region: s.skerry.ID}))
		}
		s.accepted(s.skerry.Treasury().Order(order.Standing{Region: s.holm.ID, Cap: 200, Low: 200, High: 200}))
		s.Settle()
		s.accepted(s.holm.Treasury().Pay(s.cai, 1))
		for record := range s.holm.View.Told(s.skerry.ID, 0) {
			if request, is := record.(certificate.TopUpRequest); is {
				t.Errorf("Skerry is told that Holm's treasury holds %d", 200-request.Amount)
			}
		}
	}
}

func TestACapturedHolderGetsNoMoreThanTheTermsAllow(t *testing.T) {
	s := tell(t)
	s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 50, Low: 10, High: 30})
	liar := certificatetest.NewSource(s.Network.Network, 2, 1, control)
	for _, account := range []charter.AccountID{s.ada.Account, s.ada.Account, s.ada.Account, s.ben.Account, 0, 99} {
		liar.Control(certificate.TopUpRequest{Account: account, Amount: 1 << 62})
	}
	liar.Control(certificate.VisitorChange{Home: charter.Treasury, Keys: []charter.Key{s.cai.Secret.Key()}})
	liar.Control(certificate.SendHome{Home: charter.Treasury})
	s.skerry.AsTrustees(order.Issue{Number: 9, Amount: 500})
	s.takes(s.skerry, liar.Slice(0, liar.Size()), nil)
	s.has(s.ada, 50)
	s.has(s.ben, 100)
	s.has(s.skerry.Treasury(), 500)
	if s.skerry.MayRead(charter.Treasury, s.cai.Secret.Key()) {
		t.Error("another region gave out a key to the treasury")
	}
}

func TestAnEmptyPurseThatWasDeclinedAsksAgainWhenItCannotPay(t *testing.T) {
	s := tell(t)
	s.loadPurse(10)
	s.Settle()
	purse := s.ada.In(s.holm)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 100, Low: 5, High: 30}))
	s.accepted(s.ada.Pay(s.ben, 90))
	s.accepted(purse.Pay(s.cai, 10))
	s.Settle()
	s.accepted(s.ben.Pay(s.ada, 50))
	s.refused(purse.Pay(s.cai, 1), ledger.InsufficientFunds)
	s.Settle()
	s.has(purse, 30)
}

func TestAnAllowanceThatOvertakesALoadTopsUpOnceWithinItsCap(t *testing.T) {
	s := tell(t)
	s.loadPurse(20)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 50, Low: 5, High: 20}))
	s.Settle() // Control is taken in first.
	s.has(s.ada.In(s.holm), 40)
	s.has(s.ada, 60)
}

// Control goes first, so the new terms find the old request still outstanding.
func TestNewTermsFillAPurseThoughAnOldGrantIsRefused(t *testing.T) {
	s := tell(t)
	terms := order.Standing{Region: s.holm.ID, Cap: 90, Low: 20, High: 50}
	s.accepted(s.ada.Order(terms))
	s.skerry.Sail(s.holm)
	s.holm.Sail(s.skerry)

	s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
	s.accepted(s.ada.Order(terms))
	s.Settle()
	s.has(s.ada.In(s.holm), 50)
}

func TestAThiefsAllowanceEndsWithTheRecovery(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 100, Low: 100, High: 100}))
	s.skerry.Sail(s.holm) // Its request is on the way.
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: s.Secret("new phone").Key()}))
	s.Settle()
	s.has(s.ada, 100)
	s.passesTheDeepAudit()
}
