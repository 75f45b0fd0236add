package audit

import "testing"

// KeepHashes makes the search for repeated ids take several passes over a short history.
func KeepHashes(t *testing.T, most int) {
	usual := mostHashes
	mostHashes = most
	t.Cleanup(func() { mostHashes = usual })
}
