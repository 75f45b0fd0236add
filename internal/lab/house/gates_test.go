package house

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

// mayKnowOldLevels has the code that meets data or nodes from below the floor, though it applies no entry there.
var mayKnowOldLevels = map[string]string{
	"charter/level.go":                        "checks every amendment since the founding",
	"charter/joiners.go":                      "likewise",
	"certificate/":                            "decodes old cargo",
	"order/":                                  "decodes old orders",
	"cargo/seal.go":                           "seals for any charter",
	"client/typescript/":                      "calls nodes that the bundled release runs",
	"internal/cli/refund.go":                  "likewise",
	"internal/cli/sites.go":                   "likewise",
	"internal/office/describe/corrections.go": "tells a trustee what she signs",
	"internal/audit/":                         "reads the books from their first line",
	"internal/recovery/":                      "reads the books from their first line",
	"internal/backup/backup.go":               "finds old backups",
	"internal/bundled/":                       "is the older release",
	"internal/localnet/":                      "runs older releases",
	"internal/lab/":                           "likewise",
	"check/":                                  "likewise",
}

// These find a comparison with a level, in Go and in the pages, and a gate's declaration.
var (
	levelTest   = regexp.MustCompile(`(?:(<=?|>=?|[!=]=) (?:charter\.)?Level|[lL]evel (<=?|>=?|[!=]==) )(\d)\b`)
	gate        = regexp.MustCompile(`\bGate\w+ += Level(\d)`)
	switchedTo2 = regexp.MustCompile(`\.Switched\(\)`)
)

// deadGates returns what a source asks of the level, that every level from a floor on answers alike.
func deadGates(source string, floor charter.Level) (dead []string) {
	below := func(digit string, orAt bool) bool {
		level, _ := strconv.Atoi(digit)
		return level < int(floor) || orAt && level == int(floor)
	}
	for _, match := range levelTest.FindAllStringSubmatch(source, -1) {
		if operator := match[1] + match[2]; below(match[3], operator == "<" || operator == ">=") {
			dead = append(dead, match[0])
		}
	}
	for _, match := range gate.FindAllStringSubmatch(source, -1) {
		if below(match[1], true) {
			dead = append(dead, match[0])
		}
	}
	return append(dead, switchedTo2.FindAllString(source, -1)...)
}

func TestNoGateIsBelowTheFloor(t *testing.T) {
	excused := map[string]bool{}
	eachFile(t, func(path string) {
		if !slices.Contains([]string{".go", ".js", ".ts"}, filepath.Ext(path)) || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "node_modules") {
			return
		}
		name, _ := filepath.Rel(root, path)
		dead := deadGates(read(t, path), charter.Floor)
		for prefix := range mayKnowOldLevels {
			if len(dead) > 0 && strings.HasPrefix(filepath.ToSlash(name), prefix) {
				excused[prefix], dead = true, nil
			}
		}
		if len(dead) > 0 {
			t.Errorf("%s has %q, and no level below %d runs. Delete the gate, with the rule that it keeps", name, dead, charter.Floor)
		}
	})
	for prefix := range mayKnowOldLevels {
		if !excused[prefix] {
			t.Errorf("%s knows no old level, and needs no excuse", prefix)
		}
	}
}

func TestAGateIsDeadOnlyIfEveryLevelThatRunsPassesItAlike(t *testing.T) {
	for source, want := range map[string]int{
		"l.Level() >= charter.Level3": 1, "l.Level() < charter.Level3": 1, "n.Level() == charter.Level1": 1, "s.Level > Level2": 1,
		"status.level >= 3": 1, "held.Switched()": 1, "GateOld = Level3": 1,
		"l.Level() == charter.Level3": 0, "l.Level() > charter.Level3": 0, "l.Level() < charter.Level4": 0, "level >= 4": 0, "GateNew = Level4": 0,
	} {
		if got := deadGates(source, charter.Level3); len(got) != want {
			t.Errorf("%s has the dead gates %q", source, got)
		}
	}
}

// Level 5 brings only fixes, so the floor stayed where it was. See journal/level-5.md.
func TestAReleaseRunsLevels3To5(t *testing.T) {
	if charter.Floor != charter.Level3 || charter.NewestLevel != charter.Level5 {
		t.Errorf("levels %d to %d run. With a new level, raise the floor, and bundle the last release", charter.Floor, charter.NewestLevel)
	}
}
