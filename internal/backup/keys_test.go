package backup_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/backup"
)

func TestAKeyMayBeTypedFromPaper(t *testing.T) {
	text := must(backup.NewKey())
	want, line := must(backup.ParseKey(text)).Recipients().ID(), strings.Split(string(text), "\n")[1]
	for i, typed := range []string{strings.ToLower(line), line + " \r\n", "\ufeff" + line, line[:30] + " " + line[30:]} {
		if key, err := backup.ParseKey([]byte(typed)); err != nil || key.Recipients().ID() != want {
			t.Errorf("spelling %d: %v", i, err)
		}
	}
	if _, err := backup.ParseKey([]byte(line[:30] + line[31:])); err == nil {
		t.Error("a key that lacks a letter was taken")
	}
}
