package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestANewcomerGetsNothingOfAMemberWhomARestoreForgot(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	forgotten := s.skerry.Member("forgotten", 50)
	s.accepted(forgotten.Order(order.LoadPurse{Region: s.holm.ID, Amount: 30}))
	s.Settle()
	s.restore(s.skerry, backup)
	s.reopen(s.skerry, order.Reconcile{})
	s.skerry.MarkReconciled()
	newcomer := s.skerry.Member("newcomer", 1)
	s.skerry.Restart(s.skerry.Books)

	s.refused(s.ada.Pay(forgotten, 5), ledger.UnknownPayee)
	friend := s.holm.Member("friend", 7)
	s.Settle()
	index := s.accepted(friend.Pay(forgotten, 7))
	s.accepted(newcomer.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	s.Settle()
	if export, _ := s.holm.View.Export(s.skerry.ID, index); export.Reason != certificate.UnknownPayee {
		t.Errorf("a payment to the forgotten address is %s (%s)", export.State, export.Reason)
	}
	s.has(friend, 7)
	s.has(newcomer, 0)
	s.has(newcomer.In(s.holm), 1)
	s.accepted(forgotten.In(s.holm).Pay(newcomer, 30))
	s.Settle()
	s.has(newcomer, 30)
	s.has(forgotten, 0)
	if deep, _ := audit.Deep(t.Context(), s.Founding, s.skerry.Books); len(deep.Findings) > 0 {
		t.Errorf("the deep audit finds %v", deep.Findings)
	}
}

func TestOfTheNumbersThatShareASlotOnlyOneNamesAnAccount(t *testing.T) {
	s := tell(t)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	late := s.skerry.Member("late", 0)
	for _, account := range []charter.AccountID{charter.Treasury, s.ben.Account, late.Account} {
		for generation := range 4 {
			number := charter.AccountID(generation*charter.MaxAccounts + s.skerry.Slot(account))
			if s.skerry.Exists(number) != (number == account) {
				t.Errorf("beside account %d, that %d exists is %t", account, number, number != account)
			}
		}
	}
}

// openBoth opens a member's account and a purse on Skerry, for people of some name.
func (s *story) openBoth(name string) (member, purse charter.AccountID) {
	visitor := s.holm.Member(name, 1)
	s.accepted(visitor.Order(order.LoadPurse{Region: s.skerry.ID, Amount: 1}))
	s.skerry.Unload(s.holm.Load(s.skerry, certificate.Exports))
	return s.skerry.Member(name, 0).Account, visitor.In(s.skerry).Account
}

// forksWithNoOutage takes Skerry back, clocks and all, and fails if its two histories give
// one number to different people. The region has run for so long in both.
func (s *story) forksWithNoOutage(ran time.Duration) {
	snapshot, holmsSnapshot := s.skerry.Books.Clone(), s.holm.Books.Clone()
	s.skerry.SetElapsed(ran.Milliseconds())
	member, purse := s.openBoth("eve")
	s.skerry.Restart(snapshot)
	s.skerry.SetElapsed(ran.Milliseconds())
	s.holm.Restart(holmsSnapshot)
	s.holm.Member("idle", 0) // So the next purse has another home.
	s.openBoth("stranger")
	if s.skerry.Exists(member) || s.skerry.Exists(purse) {
		s.Errorf("a stranger has the number %d or %d", member, purse)
	}
}

func TestARollbackThatShowsNoOutageGivesOutNoNumberAgain(t *testing.T) {
	tellDrawing(t).forksWithNoOutage(24 * time.Hour)

	onceOff := tellDrawing(t)
	onceOff.skerry.NoteOutage(60_000)
	onceOff.skerry.Flush()
	onceOff.forksWithNoOutage(time.Minute)

	restarted := tell(t)
	restarted.takes(restarted.skerry, restarted.NewGeneration(1), nil)
	for amendment := range restarted.skerry.View.NoticesOf(ledger.Amendment, 0) {
		restarted.takes(restarted.holm, amendment.Raw, nil)
	}
	restarted.forksWithNoOutage(time.Minute)
}

func TestARollbackWithinARegionsFirstDayGivesOutNoNumberAgain(t *testing.T) {
	tellDrawing(t).forksWithNoOutage(time.Hour)
}

func TestARehearsalNumbersSoManyAccountsInOrderThoughItHasBeenOff(t *testing.T) {
	s := tellOf(t, ledgertest.NewDrawing(2, 3))
	s.skerry.NoteOutage(60_000)
	s.skerry.SetElapsed((48 * time.Hour).Milliseconds())
	third, fourth := s.skerry.Member("third", 0).Account, s.skerry.Member("fourth", 0).Account
	if third != 3 || fourth < charter.FirstDrawn {
		t.Errorf("the third account is %d, and the fourth %d", third, fourth)
	}
}

func TestARegionOpensAccountsAfterAnyNumberOfPowerCuts(t *testing.T) {
	s := tellDrawing(t)
	var members []ledgertest.Member
	for cut := range 1000 {
		s.skerry.NoteOutage(8 * time.Hour.Milliseconds())
		members = append(members, s.skerry.Member(fmt.Sprint("member ", cut), 0))
	}
	s.skerry.Restart(s.skerry.Books)
	names := s.skerry.Names()
	for cut, member := range members {
		row, _ := s.skerry.View.Account(member.Account)
		if want := fmt.Sprint("member ", cut); row.Name != want || names.Of(member.Account) != want {
			t.Fatalf("account %d is %q in the books and %q in memory, want %q", member.Account, row.Name, names.Of(member.Account), want)
		}
	}
}

// The same keys at the same instant draw the same numbers, which the second time are taken.
func TestNumbersThatAreTakenAreDrawnAgainAndNobodyIsTurnedAway(t *testing.T) {
	s := tellDrawing(t)
	twins := order.Open{Members: []order.Member{{Key: s.Secret("one").Key()}, {Key: s.Secret("two").Key()}}}
	given := map[uint64]bool{}
	var first uint64
	for range 70 {
		first = s.accepted(s.skerry.AsRegistrars(twins))
		given[first] = true
		given[first+1] = true
	}
	if len(given) != 140 || first >= charter.FirstDrawn {
		t.Errorf("140 accounts have %d numbers, and the last were given from %d", len(given), first)
	}
	s.skerry.Restart(s.skerry.Books)
	if deep, _ := audit.Deep(t.Context(), s.Founding, s.skerry.Books); len(deep.Findings) > 0 {
		t.Errorf("the deep audit finds %v", deep.Findings)
	}
}

func TestNoTwoGenerationsShareANumber(t *testing.T) {
	next := uint64(charter.NumberedGenerations * charter.MaxAccounts)
	for generation := range charter.NumberedGenerations {
		first, end := charter.DrawnRange(uint32(generation))
		lowest, highest := charter.AccountID(first), charter.AccountID(end-1)
		if first != next || end-first < 1_000_000 || lowest.Generation() != generation || highest.Generation() != generation {
			t.Errorf("generation %d draws from %d to %d, and those before it end at %d", generation, first, end, next)
		}
		next = end
	}
}

func TestACopyOfTheSlotsKeepsWhatItHadWhileTheyGrow(t *testing.T) {
	var slots ledger.Slots
	var copies []ledger.Slots
	numbers := rand.New(rand.NewPCG(1, 2)).Perm(600)
	for _, n := range numbers {
		copies = append(copies, slots)
		slots.Add(charter.FirstDrawn + charter.AccountID(n))
	}
	for had, kept := range copies {
		for want, n := range numbers {
			if slot, found := kept.Of(charter.FirstDrawn + charter.AccountID(n)); found != (want < had) || found && slot != want {
				t.Fatalf("a copy of %d has number %d in slot %d (%t)", had, want, slot, found)
			}
		}
	}
}
