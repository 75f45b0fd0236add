package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// adding has one of an account's keys add another.
func (s *story) adding(by ledgertest.Member, name string) ledgertest.Member {
	s.Helper()
	added := with(by, s.Secret(name))
	s.accepted(by.Order(order.AddKey{Key: added.Secret.Key()}))
	return added
}

func (s *story) addingReader(by ledgertest.Member, name string) ledgertest.Member {
	s.Helper()
	added := with(by, s.Secret(name))
	s.accepted(by.Order(order.AddKey{Key: added.Secret.Key(), ReadOnly: true}))
	return added
}

func reads(m ledgertest.Member) bool { return m.Region.MayRead(m.Account, m.Secret.Key()) }

func liveAllowances(m ledgertest.Member) (regions []charter.RegionID) {
	for _, standing := range m.Region.View.Standings(m.Account) {
		if !standing.Ended {
			regions = append(regions, standing.Region)
		}
	}
	return regions
}

func TestAKeysAllowanceAndRaiseEndWithItAndOthersStay(t *testing.T) {
	for _, atPurse := range []bool{false, true} {
		s := tellAmong(t, 3)
		stolen, fara := s.travelWithTwoPhones(), s.Ledgers[2]
		s.accepted(s.ada.Order(order.SetLimit{Daily: 60}))
		s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 10, Low: 1, High: 1}))
		s.accepted(stolen.Order(order.Standing{Region: fara.ID, Cap: 70, Low: 70, High: 70}))
		s.accepted(stolen.Order(order.SetLimit{}))
		if atPurse {
			s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
			s.holm.Sail(s.skerry)
		} else {
			s.accepted(s.ada.Order(revoking(stolen)))
		}
		s.historyEnds(s.ada, ledger.KeyRevoked, ledger.LimitSet)
		s.Settle()
		s.has(s.ada, 70)
		if live := liveAllowances(s.ada); !slices.Equal(live, []charter.RegionID{s.holm.ID}) {
			t.Errorf("at a purse %t: the allowances for %v are live", atPurse, live)
		}
		s.Now += 48 * 60 * 60 * 1000
		s.refused(s.ada.Pay(s.ben, 61), ledger.OverDailyLimit)

		spare := s.adding(s.ada, "spare")
		s.accepted(s.ada.Order(order.SetLimit{Daily: 70}))
		s.accepted(s.ada.Order(revoking(spare)))
		s.Now += 48 * 60 * 60 * 1000
		s.accepted(s.ada.Pay(s.ben, 61))
		s.passesTheDeepAudit()
	}
}

func TestAnAllowanceFromBeforeLevel5EndsWithAnyKeyThatCouldHaveGivenIt(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel4(2))
	old, stolen, till := s.adding(s.ada, "old"), s.adding(s.ada, "stolen"), s.addingReader(s.ada, "till")
	s.accepted(stolen.Order(order.Standing{Region: s.holm.ID, Cap: 100, Low: 100, High: 100}))
	s.accepted(s.ada.Order(revoking(old)))
	s.skerry.Activate()
	s.accepted(s.ada.Order(revoking(till)))
	if len(liveAllowances(s.ada)) != 1 {
		t.Error("it ended at level 4, or with a key that only reads")
	}
	s.accepted(s.ada.Order(revoking(stolen)))
	s.Settle()
	s.has(s.ada, 100)
	s.passesTheDeepAudit()
}

func TestADismissalEndsATreasurersAllowanceAndAnOfficersKeyThatReads(t *testing.T) {
	s := tellAmong(t, 3)
	region, second := *s.Charter.Region(s.skerry.ID), with(s.skerry.Treasury(), s.Secret("second treasurer"))
	amend := func() { s.skerry.Unload([][]byte{s.Amend(region)}) }
	region.Treasurers = append(slices.Clone(region.Treasurers), second.Secret.Key())
	amend()
	s.accepted(s.skerry.Treasury().Order(order.Standing{Region: 2, Cap: 5, Low: 5, High: 5}))
	s.accepted(second.Order(order.Standing{Region: 3, Cap: 5, Low: 5, High: 5}))
	registrar, bookkeeper := with(second, s.Regions[s.skerry.ID].Registrars[0]), s.addingReader(second, "bookkeeper")
	s.accepted(second.Order(order.AddKey{Key: registrar.Secret.Key(), ReadOnly: true}))

	region.Registrars = append(slices.Clone(region.Registrars[1:]), s.Secret("new registrar").Key())
	if amend(); reads(registrar) || !reads(bookkeeper) || len(liveAllowances(second)) != 2 {
		t.Error("a registrar's dismissal left her own key reading, or ended more than that")
	}
	region.Treasurers = region.Treasurers[1:]
	if amend(); !slices.Equal(liveAllowances(second), []charter.RegionID{3}) {
		t.Errorf("the allowances for %v are live", liveAllowances(second))
	}
	s.passesTheDeepAudit()
}

func TestTheSwitchEndsTheAllowanceOfATreasurerWhoWasDismissedBeforeIt(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel4(3))
	announce := func(amendment []byte) {
		for _, region := range s.Ledgers {
			region.Unload([][]byte{amendment})
		}
	}
	for _, region := range s.Ledgers {
		region.Activate()
	}
	region, second := *s.Charter.Region(s.skerry.ID), with(s.skerry.Treasury(), s.Secret("second treasurer"))
	region.Treasurers = append(slices.Clone(region.Treasurers), second.Secret.Key())
	announce(s.Amend(region))
	s.accepted(s.skerry.Treasury().Order(order.Standing{Region: 2, Cap: 5, Low: 5, High: 5}))
	s.accepted(second.Order(order.Standing{Region: 3, Cap: 5, Low: 5, High: 5}))
	region.Treasurers = region.Treasurers[1:]
	announce(s.Amend(region))
	if announce(s.Switch()); !slices.Equal(liveAllowances(second), []charter.RegionID{3}) {
		t.Errorf("the allowances for %v are live", liveAllowances(second))
	}
	s.Settle()
	s.passesTheDeepAudit()
}

func TestKeysThatARevokedKeyAddedUnseenGoWithIt(t *testing.T) {
	for _, covers := range []string{"nothing", "by revoking the phone", "by a long line of keys", "by revoking her key too"} {
		t.Run(covers, func(t *testing.T) {
			s := tell(t)
			stolen := s.travelWithTwoPhones()
			tablet, till := s.adding(stolen, "tablet"), s.addingReader(stolen, "till")
			s.Settle()
			laptop, spy, thief := s.adding(tablet, "laptop"), s.addingReader(stolen, "spy"), s.adding(stolen, "thief")
			s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
			if covers != "nothing" {
				s.accepted(thief.Order(revoking(stolen)))
			}
			for i := 0; covers == "by a long line of keys" && i < 2*ledger.MaxUnseenGivers; i++ {
				next := s.adding(thief, fmt.Sprint("thief ", i))
				s.accepted(next.Order(revoking(thief)))
				thief = next
			}
			if covers == "by revoking her key too" {
				s.accepted(thief.Order(revoking(s.ada)))
			}
			s.accepted(thief.Order(order.Standing{Region: s.holm.ID, Cap: 70, Low: 100, High: 100}))
			s.holm.Sail(s.skerry)
			s.Settle()
			if reads(stolen) || reads(thief) || reads(spy) || len(liveAllowances(s.ada)) > 0 {
				t.Error("the thief has kept a right")
			}
			if !s.paysAtHome(tablet) || !s.paysAtHome(laptop) || !reads(till) {
				t.Error("a key that she could see has gone, or one that such a key added")
			}
			s.passesTheDeepAudit()
		})
	}
}

func TestKeysThatSheKeptAtHomeOutlastTheSameRevocationAtAPurse(t *testing.T) {
	for _, story := range []string{"by her tablet", "by a tablet that she then gives up", "by the old phone itself"} {
		t.Run(story, func(t *testing.T) {
			s := tell(t)
			old, remover := s.travelWithTwoPhones(), s.ada
			if story == "by the old phone itself" {
				remover = old
			}
			phone := s.adding(old, "new phone")
			s.accepted(remover.Order(revoking(old)))
			s.accepted(remover.In(s.holm).Order(revoking(old)))
			laptop := s.adding(phone, "laptop")
			if story == "by a tablet that she then gives up" {
				s.accepted(phone.Order(revoking(remover)))
			}
			s.holm.Sail(s.skerry)
			if s.Settle(); reads(old) || !s.paysAtHome(phone) || !s.paysAtHome(laptop) {
				t.Error("the old phone reads, or a key that she kept has gone")
			}
			s.passesTheDeepAudit()
		})
	}
}

func TestAPurseKeepsAndReportsTheRevocationOfAKeyThatItDoesNotKnow(t *testing.T) {
	s := tell(t)
	s.newPurse()
	phone, till, late := s.adding(s.ada, "phone"), s.addingReader(s.ada, "till"), with(s.ada, s.Secret("late"))
	for _, lost := range []ledgertest.Member{phone, till, late} {
		s.refused(s.ada.In(s.holm).Order(revoking(lost)), ledger.UnknownKey)
	}
	if s.skerry.Sail(s.holm); s.paysAtHolm(phone) {
		t.Error("the purse took the key after its revocation")
	}
	if s.Settle(); reads(phone) || reads(till) {
		t.Error("home has kept a key")
	}
	s.refused(s.ada.Order(order.AddKey{Key: late.Secret.Key()}), ledger.KeyKnown)
	s.refused(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: late.Secret.Key()}), ledger.KeyKnown)
	s.passesTheDeepAudit()
}

func TestHomeObeysAReportWhoseSignerHasBeenConfinedSince(t *testing.T) {
	s := tell(t)
	stolen, laptop := s.travelWithTwoPhones(), s.adding(s.ada, "laptop")
	s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
	s.accepted(s.ada.Order(order.ConfineKey{Key: s.ada.Secret.Key()}))
	if s.Settle(); s.paysAtHome(stolen) || !s.paysAtHome(laptop) {
		t.Error("the stolen key still pays, or hers does not")
	}
	s.passesTheDeepAudit()
}

func TestALastKeyThatAPurseRevokesReadsAndCancelsNowhere(t *testing.T) {
	s := tellAmong(t, 3)
	stolen, fara := s.travelWithTwoPhones(), s.Ledgers[2]
	s.accepted(s.ada.Order(order.LoadPurse{Region: fara.ID, Amount: 10}))
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
	fees := s.accepted(s.ada.Pay(s.cai, 5))
	s.accepted(stolen.Order(revoking(s.ada)))
	s.holm.Sail(s.skerry)
	s.rejected(s.skerry, s.skerry.Sign(stolen.Account, order.Cancel{Destination: s.holm.ID, Index: fees}, stolen.Secret), ledger.ErrNotEntitled)
	if s.Settle(); reads(stolen) || reads(stolen.In(fara)) || reads(stolen.In(s.holm)) {
		t.Error("the key still reads")
	}

	recovered := with(s.ada, s.Secret("new phone"))
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: recovered.Secret.Key()}))
	s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}))
	s.Settle()
	s.has(recovered, 95) // Both purses had no key, and came home.
	s.passesTheDeepAudit()
}

func TestALastKeyThatWasReportedBeforeLevel5ReadsNothingAfterTheSwitch(t *testing.T) {
	if knownbug.StillFails(t, "a-last-key-reported-before-level-5-still-reads", "the key still reads") {
		return
	}
	s := tellOf(t, ledgertest.NewAtLevel4(2))
	stolen := s.travelWithTwoPhones()
	s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
	s.accepted(stolen.Order(revoking(s.ada)))
	s.Settle()
	switched := [][]byte{s.Switch()}
	for _, region := range s.Ledgers {
		region.Activate()
		region.Unload(switched)
	}
	if s.Settle(); reads(stolen) {
		t.Error("the key still reads")
	}
}

func TestAPurseThatIsSentHomeDrawsNothingMore(t *testing.T) {
	for _, asking := range []bool{false, true} {
		s := tell(t)
		s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 100, Low: 10, High: 30}))
		s.Settle()
		purse := s.ada.In(s.holm)
		s.accepted(purse.Pay(s.cai, 30))
		if !asking {
			s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Frozen: true}))
			s.Settle() // Home declines.
			s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}))
			s.Settle()
		}
		if number := s.accepted(purse.Order(order.SendHome{Region: s.holm.ID})); number != ledger.NoExport {
			t.Errorf("the receipt names export %d", number)
		}
		s.Settle()
		s.has(purse, 0)
		s.has(s.ada, 70)

		s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 100, Low: 10, High: 30}))
		s.Settle()
		s.has(purse, 30)
		s.passesTheDeepAudit()
	}
}

func TestAThiefsMandatesMakeRoomAndStillCollectNoPeriodTwice(t *testing.T) {
	s := tell(t)
	stolen := s.adding(s.ada, "stolen")
	give := func(by ledgertest.Member, name string) ledger.Receipt {
		return by.Order(order.GiveMandate{Payee: s.ben.Account, Name: name, Cap: 1, Every: order.Year})
	}
	collect := func(name string) ledger.Receipt {
		return s.ben.Order(order.Collect{Name: name, Period: order.Year.At(s.Now), Rows: []order.Charge{{From: s.ada.Account, Amount: 1}}})
	}
	for i := range ledger.MaxMandates {
		s.accepted(give(stolen, fmt.Sprint("dues ", i)))
		s.accepted(collect(fmt.Sprint("dues ", i)))
	}
	s.refused(give(s.ada, "rent"), ledger.TooManyMandates)
	s.accepted(s.ada.Order(revoking(stolen)))
	s.accepted(give(s.ada, "rent"))
	s.accepted(collect("rent"))
	s.passesTheDeepAudit()
	s.accepted(give(s.ada, "dues 0"))
	s.refused(collect("dues 0"), ledger.AlreadyCollected)
	s.passesTheDeepAudit()
}

func TestOneMemberCannotUseUpHerRegionsPurses(t *testing.T) {
	s := tell(t)
	s.newPurse()
	add := func(i int) ledger.Refusal {
		device := s.Secret("device", i).Key()
		refusal := s.ada.Order(order.AddKey{Key: device}).Refusal
		s.ada.Order(order.RevokeKey{Key: device})
		return refusal
	}
	added := 0
	for added < 400 && add(added) == ledger.Accepted {
		added++
	}
	if added < 200 || added == 400 {
		t.Fatalf("she added %d keys at once, and each ninth replaced her purse", added)
	}
	s.skerry.Restart(s.skerry.Books.Clone())
	s.refused(s.ada.Order(order.AddKey{Key: s.Secret("one more").Key()}), ledger.TooManyKeys)
	s.addingReader(s.ada, "till")
	s.skerry.SetElapsed(7 * 24 * 60 * 60 * 1000)
	s.adding(s.ada, "one more")
}

func TestAnInvitationThatIsTriedDuringASuspensionIsGoodAfterIt(t *testing.T) {
	s := tell(t)
	officers, invitation := s.Regions[1], s.Secret("invitation")
	registrar := officers.Registrars[0]
	s.accepted(s.skerry.Order(charter.Treasury, order.Invite{Invitation: invitation.Key(), Name: "Eve"}, registrar))
	s.accepted(s.skerry.Order(charter.Treasury, order.Suspend{Officer: registrar.Key()}, officers.Registrars[1], officers.Treasurer))
	enrolment := s.skerry.Sign(charter.Treasury, order.Enrol{Key: s.Secret("eve").Key()}).Order
	enrolment.ID = order.EnrolID(invitation.Key())
	signed, _ := enrolment.Sign(invitation)
	s.rejected(s.skerry, signed, ledger.ErrInviterSuspended)
	s.accepted(s.skerry.AsTrustees(order.Reinstate{Officer: registrar.Key(), Number: 1}))
	if receipt, _, err := s.skerry.Submit(signed); err != nil || receipt.Refusal != ledger.Accepted {
		t.Errorf("the answer is %s, %v", receipt.Refusal.Code(), err)
	}
	s.passesTheDeepAudit()
}

func TestABudgetThatIsSetIsOnTheRecord(t *testing.T) {
	s := tell(t)
	s.accepted(s.skerry.AsRegistrars(order.SetBudget{Account: s.ada.Account, Times: 1000}))
	notes := slices.Collect(s.skerry.View.Notes(0))
	if len(notes) != 1 || notes[0].What() != "budgeted" || notes[0].Account != s.ada.Account || notes[0].Text != "1000 times the standard" {
		t.Errorf("the record is %+v", notes)
	}
}

func TestASuspensionBringsBackTheBackupKeysThatItsOperatorReplacedLately(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	for name, c := range map[string]struct {
		follower string
		days     int64
		want     string
	}{
		"with a stand-in":  {"spy", 1, "the office's"},
		"with no stand-in": {"card", 1, "the office's\nhis second"},
		"long ago":         {"card", 40, "his second"},
	} {
		s := tell(t)
		operator := s.Regions[1].Operator.Key()
		allow := func(follower, recipients string) {
			next := ledger.Follower{Card: s.Secret("card").Key(), Key: s.Secret(follower).Key(), Operator: operator, Recipients: recipients}
			s.skerry.ReplaceFollower(s.skerry.View.Follower(), next)
		}
		allow("card", "the office's")
		allow(c.follower, "his first")
		allow(c.follower, "his second")
		s.skerry.SetElapsed(c.days * day)
		s.accepted(s.skerry.AsRegistrars(order.Suspend{Officer: operator}))
		if got := s.skerry.View.Follower(); got.Recipients != c.want || got.Key != got.Card {
			t.Errorf("%s: the copy is encrypted to %q", name, got.Recipients)
		}
	}
}
