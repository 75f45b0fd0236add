package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/lab/evidence"
)

// So many lines are printed of each end of a failure, and of its evidence. The shard's log has it all.
const (
	shownLines    = 40
	shownEvidence = 120 // Both ends together hold three regions'.
)

// summary is the line printed as a shard ends.
func (s *shard) summary() string {
	verdict := "ok"
	if s.err != nil {
		verdict = "FAIL"
	}
	return fmt.Sprintf("%-4s %-42v %3d tests %4.0fs, using %.1f of %d cores",
		verdict, s, len(s.tests), s.wall.Seconds(), s.busy.Seconds()/s.wall.Seconds(), s.cores)
}

// report prints what each failure said, and returns an error that lists them, one to a line.
func report(out io.Writer, targets []*target, took time.Duration) error {
	var failures []string
	tests := 0
	for _, t := range targets {
		for _, s := range t.shards {
			for _, test := range s.transcript.tests("skip") {
				fmt.Fprintf(out, "skip %v %s\n", t.rule, test)
			}
		}
	}
	for _, t := range targets {
		for _, s := range t.shards {
			failures = append(failures, s.explain(out)...)
		}
		failures = append(failures, t.miscounted()...)
		tests += len(t.tests)
	}
	took = took.Round(time.Second)
	if len(failures) > 0 {
		return fmt.Errorf("of %d tests in %v, these failed:\n  %s", tests, took, strings.Join(failures, "\n  "))
	}
	fmt.Fprintf(out, "PASS: %d tests, each run once, in %v\n", tests, took)
	return nil
}

// explain prints what the shard's failing tests said, and returns the command that repeats each.
func (s *shard) explain(out io.Writer) (failures []string) {
	failed := s.transcript.tests("fail")
	for _, test := range failed {
		s.quote(out, test, s.transcript.saidBy(test))
		isSubtest := func(other string) bool { return strings.HasPrefix(other, test+"/") }
		if !slices.ContainsFunc(failed, isSubtest) {
			command := fmt.Sprintf("go test %v -run '%s'", s.target.rule, pattern([]string{test}))
			failures = append(failures, strings.Join(append([]string{command}, s.target.flags...), " "))
		}
	}
	if s.err != nil && len(failed) == 0 {
		s.quote(out, s.err.Error(), s.transcript.lastWords())
		failures = append(failures, fmt.Sprintf("%v ended with %v: see %s", s, s.err, s.log))
	}
	return failures
}

// quote prints the evidence first, so that it cannot crowd out what the test said.
func (s *shard) quote(out io.Writer, title string, lines []string) {
	var said, shown []string
	for _, line := range lines {
		if strings.HasPrefix(strings.TrimLeft(line, " "), evidence.Margin) {
			shown = append(shown, line)
		} else {
			said = append(said, line)
		}
	}
	fmt.Fprintf(out, "\n======== %v: %s (%s)\n", s, title, s.log)
	for _, line := range slices.Concat(ends(shown, shownEvidence), ends(said, shownLines)) {
		fmt.Fprintf(out, "%.2000s\n", line)
	}
}

func ends(lines []string, each int) []string {
	if hidden := len(lines) - 2*each; hidden > 0 {
		return slices.Replace(lines, each, each+hidden, fmt.Sprintf("[%d more lines]", hidden))
	}
	return lines
}

// miscounted names the tests that did not end exactly once, in all the target's shards together.
func (t *target) miscounted() (failures []string) {
	times := map[string]int{}
	for _, s := range t.shards {
		for _, test := range s.transcript.ended() {
			times[test]++
		}
	}
	var missing []string
	for _, test := range t.tests {
		switch {
		case times[test] == 0:
			missing = append(missing, test)
		case times[test] > 1:
			failures = append(failures, fmt.Sprintf("%v: %s ran %d times", t.rule, test, times[test]))
		}
	}
	if len(missing) > 0 {
		failures = append(failures, fmt.Sprintf("%v: %d never ended: %.200s", t.rule, len(missing), strings.Join(missing, " ")))
	}
	return failures
}
