package losses

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// The audit's beginnings take these over: losses before and around the switch, some of them corrected at level 1.
func TestBeginnings(t *testing.T) {
	defer ledgertest.WriteSaved()
	stories := []string{
		"switch allow rollback:2 runbook rollback:1 ask",
		"legacy load rollback:2 settle ask runbook thief:1 runbook",
		"legacy ask load settle reopened:2 runbook spend:1 thief:1 runbook",
		"legacy ask load settle reopened:2 runbook spend:2 thief:1 runbook",
		"legacy load settle reopened:2 runbook splurge:1 spend:1 thief:1 runbook",
		"legacy load settle splurge:2 spend:2 thief:1",
		"legacy load settle splurge:2 spend:2 thief:1 runbook",
	}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/stories.txt")))) {
		story, _, _ := strings.Cut(line, "#")
		if name, _, _ := strings.Cut(story, " "); slices.Contains([]string{"legacy", "switch", "upgrade"}, name) {
			stories = append(stories, strings.TrimSpace(story))
		}
	}
	for _, name := range []string{"legacy", "returned", "upgrade"} {
		choices := strings.Fields(familyNamed(name).few + " " + familyNamed(name).more)
		for seed := range uint64(40) {
			story, dice := name, rand.New(rand.NewPCG(seed, 1))
			for range 3 + dice.IntN(12) {
				story += " " + choices[dice.IntN(len(choices))]
			}
			stories = append(stories, story)
		}
	}
	for _, story := range stories {
		moves := strings.Fields(story)
		w := familyNamed(moves[0]).begin()
		for _, move := range moves[1:] {
			w.do(move)
		}
		w.signSwitch()
		w.amendForLosses()
		w.Save(fmt.Sprint("losses: ", story))
	}
}
