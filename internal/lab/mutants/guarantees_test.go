package mutants

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// matching names, for each clause of the ten promises, the bug that breaks just that.
var matching = map[string][]string{
	"P1":  {"ack-before-write", "ack-before-sync"},
	"P2":  {"order-paid-twice", "ids-lost-at-restart"},
	"P3":  {"import-credited-twice", "import-in-wrong-region"},
	"P4":  {"late-cancel-wins", "refund-on-cancel", "refund-on-timeout"},
	"P5":  {"follower-reads-stale"},
	"P6":  {"split-stops-payments"},
	"P7":  {"overdraft-paid", "refused-order-forgotten"},
	"P8":  {"refund-falls-short"},
	"P9":  {"entries-applied-again"},
	"P10": {"old-disk-votes"},
}

// Each such bug must name its guarantee's test, and nothing else that could fail in its
// place. TestEveryPlantedBugIsCaught then demands that it does fail.
func TestEachGuaranteesTestHuntsTheBugsThatBreakIt(t *testing.T) {
	concepts, err := os.ReadFile("../../../docs/concepts.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^\| (P\d+) \|.*\| \[(.+)\]\(\.\./(.+)\) \|$`).FindAllStringSubmatch(string(concepts), -1)
	if len(rows) != len(matching) {
		t.Fatalf("docs/concepts.md names tests for %d promises", len(rows))
	}
	for _, row := range rows {
		promise := row[1]
		name := "Test" + regexp.MustCompile(`\W`).ReplaceAllString(row[2], "")
		isNamed := func(tests Tests) bool {
			test, _, _ := strings.Cut(tests.Run, "/")
			return tests.Package == "./"+filepath.Dir(row[3]) && strings.EqualFold(test, name)
		}
		for _, bug := range matching[promise] {
			mutant, err := Read("testdata/" + bug + ".patch")
			if err != nil || !slices.ContainsFunc(mutant.CaughtBy, isNamed) {
				t.Errorf("%s breaks %s, and is not hunted by %q (%v)", bug, promise, row[2], err)
			}
		}
	}
}
