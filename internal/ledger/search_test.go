package ledger_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

var longSearch = flag.Bool("long-search", false, "also search the larger case, which takes minutes and some gigabytes")

// A journey is one export that a search may make, and may ask to cancel.
type journey struct {
	from, to charter.RegionID
	payee    charter.AccountID // account 1 exists, and account 9 does not
	amount   charter.Amount
}

// Only region 1 has money at first, so the others can pay only what has arrived.
const searchSupply = 7

// The search visits every state that three real ledgers can reach by making and
// cancelling some exports, while any run of any stream, under any checkpoint
// that it has had, may be handed to any region at any time. A slice that is never
// chosen is lost, and one that is chosen again is a duplicate.
func TestEveryInterleavingSettlesExactlyOnce(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		long     bool
		journeys []journey
	}{
		{"round the ring", false, []journey{{1, 2, 1, 4}, {2, 3, 1, 2}, {3, 1, 1, 1}}},
		{"two in a stream and one onward", false, []journey{{1, 2, 1, 4}, {1, 2, 9, 2}, {2, 3, 1, 1}}},
		{"there and back", false, []journey{{1, 2, 1, 4}, {2, 1, 1, 1}}},
		{"two in a stream and round the ring", true, []journey{{1, 2, 1, 4}, {1, 2, 9, 2}, {2, 3, 1, 2}, {3, 1, 1, 1}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.long && !*longSearch {
				t.Skip("its 15 million states are too many for every run: ask with -long-search")
			}
			s := newSearch(c.journeys)
			s.run(t)
			t.Logf("%d states and %d transitions, from %d states of single ledgers and %d real applies",
				len(s.states), s.transitions, len(s.locals), s.applies)
			for _, ending := range []string{"imported", "imported though cancelled", "refunded on a cancel"} {
				if !s.endings[ending] {
					t.Errorf("no export was ever %s", ending)
				}
			}
		})
	}
}

// A state is each region's local state. A trail says how it was first reached.
type (
	state [3]int32
	trail struct{ from, region, move int32 }
)

func (s *search) run(t *testing.T) {
	seen, trails := map[state]struct{}{s.start: {}}, []trail{{from: -1}}
	s.states = []state{s.start}
	for at := 0; at < len(s.states); at++ {
		now, quiet := s.states[at], true
		for region := range now {
			for move := range s.movesFor(now, region) {
				next := now
				next[region] = s.step(now[region], move)
				s.transitions++
				quiet = quiet && (next == now || s.moves[move].slice == nil)
				if _, known := seen[next]; !known {
					seen[next] = struct{}{}
					s.states, trails = append(s.states, next), append(trails, trail{int32(at), int32(region), move})
				}
			}
		}
		if fault := s.check(now, quiet); fault != "" {
			t.Fatalf("%s, after:\n%s", fault, s.story(trails, int32(at)))
		}
	}
}

func (s *search) story(trails []trail, at int32) string {
	var steps []string
	for ; trails[at].from >= 0; at = trails[at].from {
		steps = append(steps, fmt.Sprintf("  region %d: %s", trails[at].region+1, s.moves[trails[at].move].name))
	}
	slices.Reverse(steps)
	return strings.Join(steps, "\n")
}

// check judges a state by the regions' histories. It is quiet if no delivery
// could change anything.
func (s *search) check(now state, quiet bool) (fault string) {
	var total charter.Amount
	for _, id := range now {
		if total += s.locals[id].balances; s.locals[id].halted {
			return "honest regions halted a stream"
		}
		if s.locals[id].timesOut {
			return "a pending export is freed by time alone"
		}
	}
	for i, j := range s.journeys {
		source := s.locals[now[j.from-1]].exports[i]
		if !source.made {
			continue
		}
		name := exportName{j.from, source.Index}
		destination := s.locals[now[j.to-1]]
		credits, refused := destination.credits[name], destination.refused[name]
		if credits+source.returns == 0 {
			total += j.amount
		}
		switch {
		case credits+source.returns > 1 || credits > 0 && refused:
			return fmt.Sprintf("export %v has %d credits and %d refunds, and refused is %t", j, credits, source.returns, refused)
		case (source.returns == 1) != (source.State == ledger.Refunded) || source.returns == 1 && !refused:
			return fmt.Sprintf("export %v is %s with %d refunds, and refused is %t", j, source.State, source.returns, refused)
		case source.State == ledger.Delivered && credits == 0:
			return fmt.Sprintf("export %v is closed as delivered, and was not", j)
		case quiet && source.State.Open():
			return fmt.Sprintf("export %v stays pending though all is delivered", j)
		}
		s.noteEnding(source)
	}
	if total != searchSupply {
		return fmt.Sprintf("balances and value in flight come to %d", total)
	}
	return ""
}

func (s *search) noteEnding(e exportFacts) {
	switch {
	case e.State == ledger.Delivered && e.cancelled:
		s.endings["imported though cancelled"] = true
	case e.State == ledger.Delivered:
		s.endings["imported"] = true
	case e.State == ledger.Refunded && e.cancelled:
		s.endings["refunded on a cancel"] = true
	}
}
