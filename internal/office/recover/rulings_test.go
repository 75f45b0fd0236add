package recover

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/recovery"
)

func TestRulingsAreReadFromFilesAndMustNotContradictEachOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	if err := os.WriteFile(path, []byte("one\r\ntwo\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	given, err := Rulings{Approve: []string{"@" + path}}.read()
	if err != nil || given.decide(recovery.Question{Name: "two", Kind: recovery.PurseDebt}) != recovery.Approve {
		t.Fatalf("the names in a file are not approved: %v", err)
	}
	if err := given.checkUsed(); err == nil || !strings.Contains(err.Error(), `"one"`) {
		t.Errorf("a name that nothing has is told %v", err)
	}
	if _, err := (Rulings{Approve: []string{"@" + path}, Waive: []string{"one"}}).read(); err == nil {
		t.Error("one name is both approved and waived")
	}
}
