package house

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/alarm"
)

const root = "../.."

// matches returns the pattern's group wherever it occurs in the files.
func matches(t *testing.T, pattern, files string) (found []string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(root, files))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
	}
	if len(found) == 0 {
		t.Fatalf("nothing in %s matches %s", files, pattern)
	}
	return found
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	for _, args := range []string{"check rules alerts.yml", "test rules alerts_test.yml"} {
		promtool := exec.Command("promtool", strings.Fields(args)...)
		promtool.Dir = filepath.Join(root, "deploy")
		if output, err := promtool.CombinedOutput(); err != nil {
			t.Errorf("promtool %s (make test installs it): %v\n%s", args, err, output)
		}
	}
}

func TestAlertsUseOnlyMetricsThatExist(t *testing.T) {
	served := strings.Join(matches(t, `\.(?:gauge|counter)\(("\w+")`, "internal/api/*.go"), "")
	for _, metric := range matches(t, `islandline_(\w+)`, "deploy/alerts.yml") {
		if !strings.Contains(served, `"`+metric+`"`) {
			t.Errorf("no node serves islandline_%s", metric)
		}
	}
}

func TestTheRunbookExplainsEveryAlertAndAlarm(t *testing.T) {
	headings := strings.Join(matches(t, `(?m)^### (.*)`, "docs/runbook.md"), "\n")
	alerts, alarms := matches(t, `alert: (\w+)`, "deploy/alerts.yml"), matches(t, `(?:raise|warn)\("(\w+)"`, "internal/node/*.go")
	for _, name := range append(alerts, alarms...) {
		if !strings.Contains(headings, name) {
			t.Errorf("the runbook has no section on %s", name)
		}
	}
}

// A flag would override the environment, and with it the operator's file.
func TestTheUnitTakesItsMonitorAddressFromTheFileThatTheRunbookNames(t *testing.T) {
	if command := matches(t, `(?m)^ExecStart=(.*)`, "deploy/islandline.service")[0]; strings.Contains(command, "--monitor") {
		t.Errorf("the unit fixes the address: %s", command)
	}
	file := matches(t, `(?m)^EnvironmentFile=-(.*)`, "deploy/islandline.service")[0]
	variable := matches(t, `Monitor +string +.env:"(\w+)"`, "internal/cli/node.go")[0]
	matches(t, "(`"+variable+"=[^`]+` in `"+file+"`)", "docs/runbook.md")
}

func TestTheUnitCanWriteEachDiskThatTheRunbookMounts(t *testing.T) {
	writable := matches(t, `(?m)^ReadWritePaths=-(.*)`, "deploy/islandline.service")
	mounts := matches(t, `(/mnt/islandline-\w+)`, "docs/runbook.md")
	mounts = append(mounts, matches(t, "(?m)^\\| `data_dir` .*`(/[^`]+)`", "docs/runbook.md")...)
	for _, mount := range mounts {
		if !slices.Contains(writable, mount) {
			t.Errorf("the unit cannot write %s", mount)
		}
	}
}

func TestEveryAlertAndAlarmHasAnUrgencyAndANextStep(t *testing.T) {
	for _, code := range matches(t, `(?:raise\(|warn\(|shutOut\(|Alarm\{Code: )"(\w+)"`, "internal/[an]*/*.go") {
		if !alarm.Known(code) {
			t.Errorf("internal/alarm has no row for %s", code)
		}
	}
	for _, rule := range strings.Split(read(t, filepath.Join(root, "deploy/alerts.yml")), "- alert: ")[1:] {
		if !strings.Contains(rule, "severity: ") || !strings.Contains(rule, "next: ") {
			t.Errorf("this alert lacks its severity or its next step: %.30s", rule)
		}
	}
}
