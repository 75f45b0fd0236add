// Package evidence adds the state of a failed test's nodes to its output, so that
// a failure can be traced from the one run in which it showed.
package evidence

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Margin begins every line of evidence, and tells it from what the test itself said.
const Margin = "| "

// tailLines of each log are printed.
const tailLines = 12

// Print adds a text to the test's output.
func Print(t testing.TB, title, text string) {
	for line := range strings.Lines("--- " + title + "\n" + text) {
		fmt.Fprintln(t.Output(), Margin+strings.TrimSuffix(line, "\n"))
	}
}

// Logs prints the end of each *.log file below dir, and keeps all of it among the test's artifacts.
func Logs(t testing.TB, dir string) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil: // Running nodes delete files.
		case entry.IsDir() && (entry.Name() == "data" || entry.Name() == "log"):
			return fs.SkipDir // The *.log files of a store, or of a follower's copy, are not text.
		case entry.Type().IsRegular() && filepath.Ext(path) == ".log":
			name, _ := filepath.Rel(dir, path)
			if err := keep(t, name, path); err != nil {
				Print(t, name, err.Error())
			}
		}
		return nil
	})
}

func keep(t testing.TB, name, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lines := slices.Collect(strings.Lines(string(text)))
	Print(t, "the end of "+name, strings.Join(lines[max(0, len(lines)-tailLines):], ""))
	return os.WriteFile(filepath.Join(t.ArtifactDir(), strings.ReplaceAll(filepath.ToSlash(name), "/", "-")), text, 0o644)
}
