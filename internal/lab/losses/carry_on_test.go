package losses

import (
	"flag"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/audit/audittest"
)

var followed = flag.Int("followed", 2, "how many random stories of each family a deep audit follows from checkpoint to checkpoint")

func TestADeepAuditThatCarriesOnThroughAnyLossReportsTheSame(t *testing.T) {
	var stories [][]string
	for line := range strings.Lines(string(must(os.ReadFile("testdata/stories.txt")))) {
		if words := strings.Fields(line); len(words) > 0 && line[0] != '#' {
			stories = append(stories, words)
		}
	}
	for _, f := range families {
		choices := strings.Fields(f.few + " " + f.more)
		for seed := range *followed {
			dice, story := rand.New(rand.NewPCG(uint64(seed), 2)), []string{f.name}
			for range 12 + dice.IntN(30) {
				story = append(story, choices[dice.IntN(len(choices))])
			}
			stories = append(stories, story)
		}
	}
	onEveryCore(len(stories), func(i int) {
		if failed := followStory(familyNamed(stories[i][0]), stories[i][1:], 1+i%3); failed != nil {
			t.Errorf("%s: %v", stories[i], failed)
		}
	})
}

// followStory audits every region after each so many moves, and after the runbook.
func followStory(f *family, story []string, every int) (failed any) {
	defer func() { failed = recover() }()
	w := f.begin()
	auditors, setbacks := make([]audittest.Auditor, len(w.Ledgers)), make([]int, len(w.Ledgers))
	follow := func() {
		for i, r := range w.Ledgers {
			if err := auditors[i].Follow(w.Founding, r.Books, w.fates[i].setbacks != setbacks[i]); err != nil {
				panic(err)
			}
			setbacks[i] = w.fates[i].setbacks
		}
	}
	for i, move := range story {
		if w.do(move) && i%every == 0 {
			follow()
		}
	}
	w.finish()
	follow()
	return nil
}
