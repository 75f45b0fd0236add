package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestADeviceSpendsUntilItIsRevoked(t *testing.T) {
	s := tell(t)
	tablet := with(s.ada, s.Secret("tablet"))
	s.refused(s.ada.Order(order.RevokeKey{Key: s.ada.Secret.Key()}), ledger.LastKey)
	s.accepted(s.ada.Order(order.AddKey{Key: tablet.Secret.Key()}))
	s.accepted(tablet.Order(order.RevokeKey{Key: s.ada.Secret.Key()}))
	s.mayNotSpend(s.ada)
	s.accepted(tablet.Pay(s.ben, 1))
	s.refused(tablet.Order(order.AddKey{Key: s.ada.Secret.Key()}), ledger.KeyKnown)
	if s.skerry.MayRead(s.ada.Account, s.ada.Secret.Key()) || len(s.skerry.View.AccountsOf(s.ada.Secret.Key(), 9)) > 0 {
		t.Error("a revoked key can still read")
	}
}

func TestASignerWhoHasLostTheirRightsStillGetsAnOldAnswer(t *testing.T) {
	s := tell(t)
	pay := order.Pay{To: s.ben.Address(), Amount: 1}
	byMember := s.skerry.Sign(s.ada.Account, pay, s.ada.Secret)
	byTreasurer := s.skerry.Sign(charter.Treasury, pay, s.Regions[1].Treasurer)
	first, _, _ := s.skerry.Submit(byMember)
	second, _, _ := s.skerry.Submit(byTreasurer)

	s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: charter.Key{1}})
	region := *s.Charter.Region(1)
	region.Treasurers = []charter.Key{s.Secret("next treasurer").Key()}
	s.takes(s.skerry, s.Amend(region), nil)
	s.skerry.Restart(s.skerry.Books)

	s.replays(byMember, first)
	s.replays(byTreasurer, second)
	s.mayNotSpend(s.ada)
	s.mayNotSpend(s.skerry.Treasury())
}

func TestABookkeeperReadsAndCannotSpend(t *testing.T) {
	s := tell(t)
	key := s.Secret("bookkeeper")
	s.accepted(s.ada.Order(order.AddKey{Key: key.Key(), ReadOnly: true}))
	s.accepted(s.skerry.Treasury().Order(order.AddKey{Key: key.Key(), ReadOnly: true}))
	s.refused(s.skerry.Treasury().Order(order.AddKey{Key: charter.Key{1}}), ledger.NotForTreasury)
	s.mayNotSpend(with(s.ada, key))
	s.mayNotSpend(with(s.skerry.Treasury(), key))
	if !s.skerry.MayRead(s.ada.Account, key.Key()) || s.skerry.MayRead(s.ben.Account, key.Key()) {
		t.Error("the bookkeeper should read Ada's account and not Ben's")
	}
	if got := s.skerry.View.AccountsOf(key.Key(), 9); !slices.Equal(got, []charter.AccountID{0, s.ada.Account}) {
		t.Errorf("the bookkeeper's accounts are %v", got)
	}
}

func TestAnAccountHasNoMoreKeysThanCanTravel(t *testing.T) {
	s := tell(t)
	for i := 1; i < certificate.MaxKeys; i++ {
		s.accepted(s.ada.Order(order.AddKey{Key: charter.Key{byte(i)}}))
	}
	s.refused(s.ada.Order(order.AddKey{Key: charter.Key{99}}), ledger.TooManyKeys)
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	s.Settle()
	s.has(s.ada.In(s.holm), 1)
}

func TestRecoveryReplacesEveryKeyAndShowsInHistory(t *testing.T) {
	s := tell(t)
	thief, phone := s.Secret("thief"), s.Secret("new phone")
	s.ada.Order(order.AddKey{Key: thief.Key()})
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: phone.Key()}))
	s.historyEnds(s.ada, ledger.KeyAdded, ledger.Recovered)
	s.mayNotSpend(s.ada)
	s.mayNotSpend(with(s.ada, thief))
	s.accepted(with(s.ada, phone).Pay(s.ben, 1))
	s.refused(s.skerry.AsRegistrars(order.Recover{Account: charter.Treasury, Key: thief.Key()}), ledger.NotForTreasury)
	s.refused(s.skerry.AsRegistrars(order.Recover{Account: 99, Key: thief.Key()}), ledger.NoSuchAccount)
}

func TestAFrozenAccountIsPaidAndCannotPay(t *testing.T) {
	s := tell(t)
	s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Frozen: true}))
	s.accepted(s.ben.Pay(s.ada, 1))
	for _, body := range []order.Body{
		order.Pay{To: s.ben.Address(), Amount: 1}, order.Pay{To: s.cai.Address(), Amount: 1},
		order.PayMany{Shares: []order.Share{{Amount: 1}}}, order.Refund{Posting: 1, Amount: 1},
		order.LoadPurse{Region: 2, Amount: 1}, order.Standing{Region: 2, Cap: 1, Low: 1, High: 1}, order.AddKey{Key: charter.Key{1}},
	} {
		s.refused(s.ada.Order(body), ledger.AccountFrozen)
	}
	s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}))
	s.accepted(s.ada.Pay(s.ben, 101))
	s.historyEnds(s.ada, ledger.Frozen, ledger.Received, ledger.Thawed, ledger.Paid)
}

func TestAClosedAccountIsNotPaidAndCanBeEmptied(t *testing.T) {
	s := tell(t)
	s.accepted(s.skerry.AsRegistrars(order.Close{Account: s.ada.Account}))
	s.skerry.Restart(s.skerry.Books)
	s.refused(s.ben.Pay(s.ada, 1), ledger.PayeeClosed)
	s.accepted(s.ada.Pay(s.ben, 100))
}

func TestAnInvitationOpensOneAccount(t *testing.T) {
	s := tell(t)
	invitation, phone := s.Secret("invitation"), s.Secret("phone")
	enrol := func(id order.ID, key charter.Key) *order.Signed {
		signed, _ := order.Order{Network: s.Charter.Network, Region: 1, ID: id, Body: order.Enrol{Key: key}}.Sign(invitation)
		return signed
	}
	signed := enrol(order.EnrolID(invitation.Key()), phone.Key())
	s.rejected(s.skerry, signed, ledger.ErrNotEntitled)
	s.accepted(s.skerry.AsRegistrars(order.Invite{Invitation: invitation.Key(), Name: "Dee"}))
	s.skerry.AsTrustees(order.Issue{Number: 9, Amount: 500})
	s.skerry.Restart(s.skerry.Books)
	s.rejected(s.skerry, enrol(order.ID{1}, phone.Key()), ledger.ErrNotEntitled)

	receipt, _, _ := s.skerry.Submit(signed)
	account, _ := s.skerry.Account(charter.AccountID(s.accepted(receipt)))
	if account.Name != "Dee" || !s.skerry.MayRead(account.ID, phone.Key()) || receipt.Balance != 0 {
		t.Fatalf("the account is %+v and the receipt %+v", account, receipt)
	}
	s.replays(signed, receipt)
	s.rejected(s.skerry, enrol(signed.ID, charter.Key{1}), ledger.ErrInvitationUsed)
	s.refused(s.skerry.AsRegistrars(order.Invite{Invitation: invitation.Key()}), ledger.AlreadyInvited)
	s.refused(s.skerry.AsRegistrars(order.Withdraw{Invitation: invitation.Key()}), ledger.AlreadyEnrolled)
}

func TestAnInvitationEndsWhenItExpiresOrIsWithdrawn(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	s := tell(t)
	enrol := func(name string) ledger.Receipt {
		secret := s.Secret(name)
		signed, _ := order.Order{Network: s.Charter.Network, Region: 1, ID: order.EnrolID(secret.Key()), Body: order.Enrol{Key: secret.Key()}}.Sign(secret)
		receipt, _, err := s.skerry.Submit(signed)
		if err != nil {
			t.Fatal(err)
		}
		return receipt
	}
	s.refused(s.skerry.AsRegistrars(order.Withdraw{Invitation: s.Secret("never made").Key()}), ledger.UnknownInvitation)
	for name, days := range map[string]uint16{"lost": 0, "prompt": 2, "late": 2, "lasting": 0} {
		s.accepted(s.skerry.AsRegistrars(order.Invite{Invitation: s.Secret(name).Key(), Days: days}))
	}
	s.accepted(s.skerry.AsRegistrars(order.Withdraw{Invitation: s.Secret("lost").Key()}))
	s.skerry.Restart(s.skerry.Books)
	s.Now += day
	s.refused(enrol("lost"), ledger.InvitationEnded)
	s.accepted(enrol("prompt"))
	s.Now += 2 * day
	s.refused(enrol("late"), ledger.InvitationEnded)
	s.accepted(enrol("lasting"))
	s.accepted(enrol("prompt")) // A retry still gets its first answer.
}

func TestAnInvitationMadeWhileTheDateWasAheadStillLastsOnlyItsDays(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	s := tell(t)
	s.Now += 400 * day
	for _, name := range []string{"prompt", "late"} {
		s.accepted(s.skerry.AsRegistrars(order.Invite{Invitation: s.Secret(name).Key(), Days: 2}))
	}
	s.Now -= 400 * day
	s.skerry.Restart(s.skerry.Books)
	enrolAfter := func(elapsed int64, name string) ledger.Receipt {
		invitation := s.Secret(name)
		enrol := s.skerry.Sign(charter.Treasury, order.Enrol{Key: s.Secret(name + "'s phone").Key()}, invitation).Order
		enrol.ID = order.EnrolID(invitation.Key())
		signed, _ := enrol.Sign(invitation)
		s.skerry.SetElapsed(elapsed)
		receipt, _, err := s.skerry.Submit(signed)
		if err != nil {
			t.Fatal(err)
		}
		return receipt
	}
	s.accepted(enrolAfter(day, "prompt"))
	s.refused(enrolAfter(3*day, "late"), ledger.InvitationEnded)
}

func TestAnOfficerWhoHasChangedOfficeStillGetsAnOldAnswer(t *testing.T) {
	s := tell(t)
	treasurer := s.skerry.Treasury().Secret
	s.ada.Pay(s.skerry.Treasury(), 5)
	grant := s.skerry.Sign(charter.Treasury, order.Pay{To: s.ben.Address(), Amount: 5}, treasurer)
	s.skerry.Submit(grant)
	region := *s.Charter.Region(s.skerry.ID)
	region.Treasurers, region.Registrars = region.Registrars[:1], []charter.Key{region.Registrars[1], treasurer.Key()}
	s.takes(s.skerry, s.Amend(region), nil)
	if _, replayed, err := s.skerry.Submit(grant); !replayed {
		t.Errorf("a payment that was made is answered %v", err)
	}
	s.mayNotSpend(s.skerry.Treasury())
}

func TestLaterAccountsThatListAKeyDoNotHideItsOwn(t *testing.T) {
	s := tellDrawing(t)
	for i := range 40 {
		s.accepted(s.skerry.Member(fmt.Sprint("accomplice ", i), 0).Order(order.AddKey{Key: s.ada.Secret.Key()}))
	}
	if found := s.skerry.View.AccountsOf(s.ada.Secret.Key(), 1); len(found) != 1 || found[0] != s.ada.Account {
		t.Errorf("a lookup gives %v, and not %d", found, s.ada.Account)
	}
}
