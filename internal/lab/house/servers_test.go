package house

import (
	"strings"
	"testing"
)

// Without an ErrorLog, net/http writes straight to standard error, and waits for a reader that has stalled.
func TestAServerLogsThroughItsCommandsQueue(t *testing.T) {
	const literal = `(?s)(&http\.Server\{(?:\n.*?\n\t\}|[^\n]*))`
	for _, file := range []string{"internal/cli/ussd.go", "internal/server/server.go", "internal/httpd/http2.go"} {
		for _, server := range matches(t, literal, file) {
			if !strings.Contains(server, "ErrorLog:") {
				t.Errorf("in %s this has no ErrorLog: %s", file, server)
			}
		}
	}
}

// Pebble's hash tables shut out each Go that they have not been tried with, and go.mod can only ask for a later one.
func TestTheManualInstallsWithTheGoOfTheModule(t *testing.T) {
	want := "GOTOOLCHAIN=go" + matches(t, `(?m)^go (\S+)`, "go.mod")[0] + " "
	for _, before := range matches(t, "`([^`\n]*)go install ", "docs/install.md") {
		if before != want {
			t.Errorf("go install follows %q, and should follow %q", before, want)
		}
	}
}
