package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// restate has a region make so many statements that nobody else sees.
func restate(region *ledgertest.Region, statements int) {
	for range statements {
		region.Member(fmt.Sprint("newcomer", region.View.Totals().Accounts), 1)
		region.Notices()
	}
}

// bothHalt demands an alarm at each end, and that neither member's money is lost in silence.
func (s *story) bothHalt() {
	s.Helper()
	for _, region := range []*ledgertest.Region{s.skerry, s.holm} {
		if halts := region.View.Halts(); len(halts) == 0 || len(halts[0].Evidence) == 0 {
			s.Errorf("region %d has no halt with evidence", region.ID)
		}
	}
	s.refused(s.ada.Pay(s.cai, 1), ledger.StreamHalted)
}

// A lost past is what Skerry does after the snapshot that it is rolled back to.
type lostPast struct {
	name                    string
	before, lost, sinceThen func(*story)
}

func adaPays(amounts ...charter.Amount) func(*story) {
	return func(s *story) { s.adaExports(amounts...) }
}

func caiPays(s *story) { s.accepted(s.cai.Pay(s.ben, 1)) }

func settled(acts ...func(*story)) func(*story) {
	return func(s *story) {
		for _, act := range acts {
			act(s)
		}
		s.Settle()
	}
}

func lostPasts() []lostPast {
	nothing := adaPays()
	return []lostPast{
		{"fewer exports", nothing, settled(adaPays(1, 2)), adaPays(3)},
		{"as many exports", nothing, settled(adaPays(1, 2)), adaPays(3, 4)},
		{"more exports", nothing, settled(adaPays(1, 2)), adaPays(3, 4, 5)},
		{"as many control records", settled(adaPays(1)), settled(caiPays), func(s *story) { s.adaExports(2); s.cancel(s.ada, 1) }},
		{"imports", settled(adaPays(1)), settled(caiPays), nothing},
		{"an outcome that it acknowledged", adaPays(1), settled(), nothing},
		{"imports whose outcome never left", settled(adaPays(1)), func(s *story) {
			caiPays(s)
			s.holm.Sail(s.skerry)
			s.holm.Unload(s.skerry.Notices())
		}, nothing},
		{"a certificate delivered by hand", nothing, func(s *story) {
			s.adaExports(1)
			s.holm.Take(s.skerry.Slice(s.holm, exports, 0, 1))
		}, adaPays(2)},
	}
}

// The region goes on numbering its statements from the snapshot, so the next one
// that gets out may rank below the last of its lost past, level with it, or above.
func TestARollbackHaltsBothEndsWhateverWasForgotten(t *testing.T) {
	for _, past := range lostPasts() {
		for unseen := range 6 {
			for _, holmFirst := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s/%d/%t", past.name, unseen, holmFirst), func(t *testing.T) {
					s := tell(t)
					past.before(s)
					snapshot := s.skerry.Books.Clone()
					restate(s.skerry, 2)
					past.lost(s)
					s.skerry.Restart(snapshot)
					past.sinceThen(s)
					restate(s.skerry, unseen)
					if holmFirst {
						s.holm.Sail(s.skerry)
					}
					s.Settle()
					s.bothHalt()
				})
			}
		}
	}
}

func TestAnotherHistoryOfTheSameSizeIsNotAcknowledged(t *testing.T) {
	s := tell(t)
	snapshot := s.skerry.Books.Clone()
	s.adaExports(30)
	s.holm.Take(s.skerry.Slice(s.holm, exports, 0, 1))
	s.skerry.Restart(snapshot)
	s.adaExports(7)
	s.skerry.Unload(s.holm.Notices())
	if unsettled := s.skerry.View.Unsettled(s.skerry.Stream(2, exports)); len(unsettled) == 0 {
		t.Error("no courier will ever carry the new export")
	}
	s.halted(s.skerry.View, s.skerry.Stream(2, exports))
}

func TestStaleStatementsInAnyOrderHaltNothing(t *testing.T) {
	s := tell(t)
	var all [][]byte
	for range 3 {
		s.adaExports(5, 6)
		s.holm.Take(s.skerry.Slice(s.holm, exports, s.skerry.Size(s.skerry.Stream(2, exports))-1, s.skerry.Size(s.skerry.Stream(2, exports))))
		caiPays(s)
		s.holm.Sail(s.skerry)
		all = slices.Concat(all, s.skerry.Notices(), s.holm.Notices())
	}
	for range 2 {
		for _, region := range s.Ledgers {
			region.Unload(all)
			if halts := region.View.Halts(); len(halts) > 0 {
				t.Fatal(halts[0].Why)
			}
		}
		slices.Reverse(all)
		s.Settle()
	}
}

func TestALostPastThatComesToLightAfterTheCureHaltsNothing(t *testing.T) {
	s := tell(t)
	snapshot := s.skerry.Books.Clone()
	s.adaExports(10)
	restate(s.skerry, 3)
	slowBoat := s.skerry.Notices()
	s.skerry.Restart(snapshot)
	restate(s.skerry, 3)
	slowerBoat, cure := s.skerry.Notices(), s.NewGeneration(1)
	for _, region := range s.Ledgers {
		region.Unload(slices.Concat([][]byte{cure}, slowBoat, slowerBoat))
	}
	s.skerry.MarkReconciled()
	s.adaExports(20)
	s.Settle()
	s.has(s.cai, 20)
	if halts := append(s.skerry.View.Halts(), s.holm.View.Halts()...); len(halts) > 0 {
		t.Error(halts[0].Why)
	}
}

func TestTwoRegionsThatWereBothRolledBackHaltAndFallQuiet(t *testing.T) {
	s := tell(t)
	skerry := s.skerry.Books.Clone()
	s.adaExports(1)
	s.Settle()
	s.skerry.Restart(skerry)
	holm := s.holm.Books.Clone()
	caiPays(s)
	s.Settle()
	s.holm.Restart(holm) // Each now holds an export that the other never made.
	s.Settle()
	s.bothHalt()
}

// forgetTwoStatements has the later one come back after the statement that tells of the halt, which it outranks.
func (s *story) forgetTwoStatements() {
	snapshot := s.skerry.Books.Clone()
	restate(s.skerry, 1)
	earlier := s.skerry.Notices()
	restate(s.skerry, 3)
	later := s.skerry.Notices()
	s.skerry.Restart(snapshot)
	s.skerry.Unload(earlier)
	s.skerry.Notices()
	s.skerry.Unload(later)
	s.Settle()
}

func TestAPeerHearsOfAHaltThoughAForgottenStatementComesBackLater(t *testing.T) {
	s := tell(t)
	s.forgetTwoStatements()
	s.bothHalt()
}
