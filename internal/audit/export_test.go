package audit

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

// KeepHashes makes the search for repeated ids take several passes over a short history.
func KeepHashes(t *testing.T, most int) {
	usual := mostHashes
	mostHashes = most
	t.Cleanup(func() { mostHashes = usual })
}

// SalesHeld counts the sales that a deep audit has in memory once it has read a history.
func SalesHeld(t *testing.T, founding *charter.Charter, books Books) int {
	d := newDeep(founding, books)
	d.read(t.Context())
	return len(d.sales)
}
