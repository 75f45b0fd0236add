package scenario

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// These are the trustees of "The recovery loop" in docs/recover.md.

// mostRounds is as many as the manual says that a recovery takes, with one to spare.
const mostRounds = 5

var (
	unfinished = regexp.MustCompile(`LEFT OUT|DISPUTED|MISSING|LOST HISTORY`)
	// unprovedCorrection and shortfall find the name in a question's last line.
	unprovedCorrection = regexp.MustCompile(`for export .*\n.*Why: .*\n\s*Answer with --approve(?: or --waive)? (\w+)\.`)
	shortfall          = regexp.MustCompile(`The payer lacks .* Answer with --advance or --waive (\w+)\.`)
)

// correct takes a round with no backup, as trustees do who are in a hurry to reopen. It books the
// corrections to a region's books, from its own and some neighbours' confirmations, and must not claim to be the last.
func (t *trial) correct(r, afflicted *rig.Region, neighbours ...*rig.Region) {
	t.say("%s: corrections, from %d neighbours", r.Name, len(neighbours))
	promised := promise.Corrections
	if r != afflicted {
		promised = promise.Cure
	}
	result := t.round(r, afflicted, t.confirmations(promised, afflicted, append(neighbours, r))...)
	t.demandNotFinal(promised, result, "with no backup")
	if len(neighbours) == len(t.Regions())-1 {
		t.Record.Expect(promised, !unfinished.MatchString(result.Output), "corrections from every neighbour: %v", result)
	} else {
		t.Record.Expect(promised, strings.Contains(result.Output, "MISSING"), "corrections from %d neighbours: %v", len(neighbours), result)
	}
}

func (t *trial) demandNotFinal(promised int, result rig.Result, when string) {
	warned := result.Exit == 1 && strings.Contains(result.Output, "NOT FINAL") && !strings.Contains(result.Output, "nothing to correct")
	t.Record.Expect(promised, warned, "corrections, %s: %v", when, result)
}

// correctToTheEnd goes round the loop until every region is told that it has nothing to correct.
func (t *trial) correctToTheEnd(promised int, afflicted *rig.Region) {
	t.settle(promised)
	t.goRound(promised, afflicted)
}

// correctAfterReopening is correctToTheEnd, for a region whose fence was lifted before its first round.
func (t *trial) correctAfterReopening(restored *rig.Region) {
	t.settleUpToTheCap(promise.Corrections, restored)
	t.goRound(promise.Corrections, restored)
}

// goRound demands that nothing is pending between one round and the next.
func (t *trial) goRound(promised int, afflicted *rig.Region) {
	var results []rig.Result
	for round := range mostRounds {
		if round > 0 {
			t.settle(promised)
		}
		if results = t.roundEverywhere(promised, afflicted); !slices.ContainsFunc(results, func(r rig.Result) bool { return r.Exit != 0 }) {
			break
		}
	}
	for i, result := range results {
		done := result.Exit == 0 && strings.Contains(result.Output, "nothing to correct")
		t.expect([]int{promised, promise.Adjustments}, done, "corrections of %s, in the last round: %v", t.Regions()[i].Name, result)
	}
}

// roundEverywhere takes one whole round, and returns each region's result.
func (t *trial) roundEverywhere(promised int, afflicted *rig.Region) (results []rig.Result) {
	t.say("a round of recovery")
	files := t.confirmations(promised, afflicted, t.Regions())
	for _, r := range t.Regions() {
		backup := t.NewFile("backup")
		t.Do("backup", "make", backup, "--region", r.Name)
		results = append(results, t.round(r, afflicted, append([]string{"--backup", backup, "--spent-loads"}, files...)...))
	}
	return results
}

// confirmations returns the files of some regions' fresh word on the trade with the one that was restored or robbed.
func (t *trial) confirmations(promised int, afflicted *rig.Region, witnesses []*rig.Region) (files []string) {
	for _, witness := range witnesses {
		file := t.NewFile("confirmation")
		var result rig.Result
		if !rig.Within(patience, func() bool {
			result = t.Run("confirm", afflicted.Name, "--region", witness.Name, "-o", file)
			return result.Exit == 0
		}) {
			t.Record.Expect(promised, false, "%s gives no confirmation: %v", witness.Name, result)
			rig.Fail("there can be no corrections")
		}
		files = append(files, file)
	}
	return files
}

// round approves whatever is drafted for a region, and advances what a payer lacks. Only a region
// that has rotated its keys since its backup may ask for anything else to be taken on trust.
func (t *trial) round(r, afflicted *rig.Region, args ...string) rig.Result {
	args = append([]string{"corrections", r.Name}, args...)
	rotated := r == afflicted && t.Charter().Region(r.ID).Epoch > 0
	if rotated {
		args = append(args, "--unproved")
	}
	asked := t.Run(args...).Output
	answer := func(flag string, question *regexp.Regexp) {
		for _, found := range question.FindAllStringSubmatch(asked, -1) {
			args = append(args, flag, found[1])
		}
	}
	if answer("--advance", shortfall); rotated {
		answer("--approve", unprovedCorrection)
	}

	draft := t.NewFile("corrections")
	result := t.Run(append(args, "-o", draft)...)
	first, _ := filepath.Glob(draft)
	rest, _ := filepath.Glob(draft + ".*")
	for _, file := range append(first, rest...) {
		t.Sign(file)
		t.Do("submit", file)
	}
	return result
}
