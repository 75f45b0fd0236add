package house

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm"
)

const root = "../../.."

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

// alarmCodes returns every code that a node, its subpackages or its API can raise.
func alarmCodes(t *testing.T) []string {
	const raised = `(?:raise\(|warn\(|shutOut\(|Alarm\{Code: )"(\w+)"`
	return append(matches(t, raised, "internal/[an]*/*.go"), matches(t, raised, "internal/node/*/*.go")...)
}

func TestTheManualExplainsEveryAlertAndAlarm(t *testing.T) {
	_, tables, _ := strings.Cut(read(t, filepath.Join(root, "docs/operate.md")), "\n## Alarms\n")
	// A row ends with a meaning and what to do. Its one or two cells before those hold codes and alerts.
	row := regexp.MustCompile(`(?m)^\|((?:[^|\n]+\|){1,2}) [^|\n]+ \| [^|\n]+ \|$`)
	var explained []string
	for _, cells := range row.FindAllStringSubmatch(tables, -1) {
		explained = append(explained, regexp.MustCompile(`\w+`).FindAllString(cells[1], -1)...)
	}
	for _, name := range append(matches(t, `alert: (\w+)`, "deploy/alerts.yml"), alarmCodes(t)...) {
		if !slices.Contains(explained, name) {
			t.Errorf("docs/operate.md has no row for %s", name)
		}
	}
}

// A flag would override the environment, and with it the operator's file.
func TestTheUnitTakesItsMonitorAddressFromTheFileThatTheManualNames(t *testing.T) {
	if command := matches(t, `(?m)^ExecStart=(.*)`, "deploy/islandline.service")[0]; strings.Contains(command, "--monitor") {
		t.Errorf("the unit fixes the address: %s", command)
	}
	file := matches(t, `(?m)^EnvironmentFile=-(.*)`, "deploy/islandline.service")[0]
	variable := matches(t, `Monitor +string +.env:"(\w+)"`, "internal/cli/node.go")[0]
	matches(t, "(`"+variable+"=[^`]+` in `"+file+"`)", "docs/install.md")
}

func TestTheUnitCanWriteEachDiskThatTheManualMounts(t *testing.T) {
	writable := matches(t, `(?m)^ReadWritePaths=-(.*)`, "deploy/islandline.service")
	mounts := matches(t, `(/mnt/islandline-\w+)`, "docs/*.md")
	mounts = append(mounts, matches(t, "(?m)^\\| `data_dir` .*`(/[^`]+)`", "docs/reference.md")...)
	for _, mount := range mounts {
		if !slices.Contains(writable, mount) {
			t.Errorf("the unit cannot write %s", mount)
		}
	}
}

func TestTheUnitStartsANodeAgainHoweverItEnded(t *testing.T) {
	if restart := matches(t, `(?m)^Restart=(\S+)`, "deploy/islandline.service"); !slices.Equal(restart, []string{"always"}) {
		t.Errorf("the unit restarts %v", restart)
	}
}

func TestEveryAlertAndAlarmHasAnUrgencyAndANextStep(t *testing.T) {
	for _, code := range alarmCodes(t) {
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

func TestTheManualGivesEachAlarmTheUrgencyThatStatusDoes(t *testing.T) {
	manual := read(t, filepath.Join(root, "docs/operate.md"))
	for heading, urgency := range map[string]client.Urgency{"Act now": client.Now, "Act today": client.Today, "Act this week": client.Soon} {
		_, table, _ := strings.Cut(manual, "\n### "+heading+"\n")
		table, _, _ = strings.Cut(table, "\n#")
		cells := regexp.MustCompile("(?m)^\\| `[^|]+").FindAllString(table, -1)
		if len(cells) == 0 {
			t.Errorf("docs/operate.md has no alarms under %q", heading)
		}
		for _, code := range regexp.MustCompile(`\w+`).FindAllString(strings.Join(cells, " "), -1) {
			if said := alarm.Advise(client.Alarm{Code: code}).Urgency; said != urgency {
				t.Errorf("docs/operate.md has %s under %q, and status calls it %v", code, heading, said)
			}
		}
	}
}
