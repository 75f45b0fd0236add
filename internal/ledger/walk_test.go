package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/seeds"
)

// A walk is what every random search needs for one seed: its dice, and the steps so far, to show with a failure.
type walk struct {
	*rand.Rand
	t     *testing.T
	met   map[string]bool // shared by all the walks of a search
	steps []string
}

func (w *walk) tell(format string, args ...any) {
	w.steps = append(w.steps, fmt.Sprintf(format, args...))
}

func (w *walk) fail(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(w.steps, "\n"))
}

func oneOfThese[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

// A walker makes one move at a time, in a ledger and in its model.
type walker interface {
	move()
	compare()
}

// A randomSearch takes a walk for each seed. The fixed seeds meet every answer, and the fresh ones look further.
type randomSearch struct {
	fixedSeeds, freshSeeds uint64
	moves                  int
	begin                  func(*walk) walker
}

func (s randomSearch) mustMeet(t *testing.T, answers ...string) {
	t.Helper()
	fresh, met := seeds.Fresh(t.Name()), map[string]bool{}
	for seed := range s.fixedSeeds + s.freshSeeds {
		if seed >= s.fixedSeeds {
			seed = fresh.Uint64()
		}
		w := s.begin(&walk{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, met: met, steps: []string{fmt.Sprint("seed ", seed)}})
		for range s.moves {
			w.move()
			w.compare()
		}
	}
	for _, answer := range answers {
		if !met[answer] {
			t.Errorf("no walk met %q", answer)
		}
	}
}
