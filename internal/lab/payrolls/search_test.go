package payrolls

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	stories = flag.Uint64("seeds", 500, "how many stories to play")
	first   = flag.Uint64("first", 1, "the first story's seed")
)

// mustSee is what a search of the usual length comes upon, unless its moves have stopped working.
var mustSee = []string{
	"pay_run accepted", "pay_run already_run", "pay_run needs_approval", "propose accepted",
	"a row paid", "a row on_its_way", "a row waiting", "a row returned", "a row refunded", "a row similar", "a row skipped",
	"a payroll in parts", "a replaced purse", "doubt after a restore",
	"a lost answer", "a payroll corrected under a new name", "pay_run not_for_visitors",
}

func TestSearchPayrolls(t *testing.T) {
	var counting sync.Mutex
	seen := Tally{}
	players, failed := errgroup.WithContext(t.Context())
	players.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*stories && failed.Err() == nil; seed++ {
		players.Go(func() error {
			tally, err := Play(seed)
			counting.Lock()
			defer counting.Unlock()
			for what, times := range tally {
				seen[what] += times
			}
			return err
		})
	}
	if err := players.Wait(); err != nil {
		t.Fatalf("%v\nTo play it again, give -seeds 1 and that seed as -first.", err)
	}
	t.Logf("%d stories from seed %d: %v", *stories, *first, seen)
	for _, what := range mustSee {
		if seen[what] == 0 && *stories >= 500 {
			t.Errorf("no story has %s", what)
		}
	}
}
