// Package house holds the tests of the repository's own shape.
package house

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "kestrelsound.coop/islandline/"

// floors lists the packages from the top down. A package may import only those
// on lower floors, and its own subpackages.
var floors = [][]string{
	{"check", "cmd", "internal/lab/house", "internal/lab/mutants"},
	{"internal/lab"},
	{"internal/lab/drill", "internal/lab/sim", "internal/lab/links", "internal/lab/adversary", "internal/cli"},
	{"internal/office/members", "internal/office/payrun", "internal/office/recover"},
	{"internal/office/backups", "internal/office/collect", "internal/office/officers", "internal/office/remote", "internal/office/renewal", "internal/office/returns", "internal/office/signing", "internal/office/statement", "internal/office/survey", "internal/office/tables"},
	{"internal/office/outbox"},
	{"internal/office/describe", "internal/office/keyring", "internal/office/transfer"},
	{"internal/office"},
	{"internal/office/failure"},
	{"internal/localnet"},
	{"internal/lab/releasetest", "internal/lab/seeds"},
	{"internal/server", "internal/founding", "internal/doctor"},
	{"internal/home"},
	{"internal/web"},
	{"internal/api"},
	{"internal/sheet/roll"},
	{"internal/courier", "internal/sheet/payroll", "internal/sheet/collection", "internal/membersearch"},
	{"internal/node"},
	{"internal/replica"},
	{"internal/recovery", "internal/report"},
	{"internal/store/archive", "internal/audit", "internal/backup"},
	{"internal/store"},
	{"internal/consensus"},
	{"internal/ledger", "internal/limit/budget"},
	{"internal/migrate"},
	{"internal/migrate/opening", "internal/bundled"},
	{"internal/alarm/health"},
	{"internal/alarm"},
	{"internal/connect/webhook", "internal/connect/camt", "internal/connect/ussd"},
	{"internal/language", "internal/payback"},
	{"client", "internal/sale"},
	{"cargo"},
	{"certificate"},
	{"order"},
	{"charter"},
	{"internal/httpd", "internal/sheet"},
	{"internal/limit/schedule", "internal/sys/broadcast", "internal/sys/cadence", "internal/sys/timing", "internal/sys/logqueue", "internal/sys/device", "internal/wire", "internal/sys/shabatch", "internal/sys/prefetch", "internal/sys/pagecache", "internal/sys/watchfs", "internal/lab/disktest", "internal/limit/fair", "internal/lab/knownbug", "internal/sys/durable", "internal/format", "internal/version"},
	{"internal/plain", "internal/sys/osfile", "internal/lab/evidence"},
}

// roomOf returns the innermost entry of floors that holds pkg, and how far down it is.
func roomOf(pkg string) (room string, depth int) {
	for room := pkg; room != "."; room = path.Dir(room) {
		for depth, floor := range floors {
			if slices.Contains(floor, room) {
				return room, depth
			}
		}
	}
	return "", -1
}

// imports maps each package of the module to what its production code imports.
func imports(t *testing.T) map[string][]string {
	t.Helper()
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	graph := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		graph[strings.TrimPrefix(fields[0], module)] = fields[1:]
	}
	return graph
}

func TestImportsPointDown(t *testing.T) {
	for pkg, imported := range imports(t) {
		room, depth := roomOf(pkg)
		if depth < 0 {
			t.Errorf("%s has no floor: add it to the list", pkg)
			continue
		}
		for _, path := range imported {
			path, ours := strings.CutPrefix(path, module)
			if other, otherDepth := roomOf(path); ours && other != room && otherDepth <= depth {
				t.Errorf("%s imports %s, which is not below it", pkg, path)
			}
		}
	}
}

func TestLedgerHasNoClockRandomnessOrIO(t *testing.T) {
	impure := []string{"crypto/rand", "math/rand", "math/rand/v2", "net", "os", "sync", "time"}
	for _, path := range imports(t)["internal/ledger"] {
		if slices.Contains(impure, path) {
			t.Errorf("the ledger imports %s", path)
		}
	}
}

func TestConsensusKnowsNothingOfMoney(t *testing.T) {
	for _, path := range imports(t)["internal/consensus"] {
		if slices.Contains([]string{"internal/ledger", "certificate", "order"}, strings.TrimPrefix(path, module)) {
			t.Errorf("consensus imports %s", path)
		}
	}
}

// Flow control only advises. With no way to Raft, the log or the network, it cannot make them unsafe.
func TestFlowControlCannotReachRaft(t *testing.T) {
	const flow = module + "internal/consensus/flow"
	out, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", flow).Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	if reached := strings.Fields(string(out)); !slices.Equal(reached, []string{module + "internal/wire", flow}) {
		t.Errorf("flow may depend on internal/wire alone, and reaches %v", reached)
	}
}

// A check that shared the product's code could share its mistakes.
func TestTheOutsideCheckImportsOnlyPublicPackages(t *testing.T) {
	allowed := []string{"check", "client", "cargo", "certificate", "order", "charter"}
	graph := imports(t)
	if len(graph["check"]) == 0 {
		t.Fatal("the outside check is gone")
	}
	for pkg, imported := range graph {
		if room, _ := roomOf(pkg); room != "check" {
			continue
		}
		for _, path := range imported {
			path, ours := strings.CutPrefix(path, module)
			if room, _ := roomOf(path); ours && !slices.Contains(allowed, room) {
				t.Errorf("%s imports %s, which is not public", pkg, path)
			}
		}
	}
}

func TestMakeNeverReplaysACachedResult(t *testing.T) {
	out, err := exec.Command("make", "-C", "../../..", "--dry-run", "test", "mutants").Output()
	if err != nil || !strings.Contains(string(out), "go test ") {
		t.Fatalf("make would run no test (%v):\n%s", err, out)
	}
	for line := range strings.Lines(string(out)) {
		if strings.Contains(line, "go test ") && !slices.Contains(strings.Fields(line), "-count=1") {
			t.Errorf("this may replay a cached result: %.80s", line)
		}
	}
}
