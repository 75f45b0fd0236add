package house

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEachPromiseNamesTestsThatExist(t *testing.T) {
	exists, declared := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)`)
	err := filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		exists[filepath.Base(path)] = true
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range declared.FindAllStringSubmatch(string(source), -1) {
			exists[filepath.Base(filepath.Dir(path))+"."+match[1]] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("../../docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`\w+\.(Test\w+|txtar)`).FindAllString(string(page), -1) {
		if !exists[name] {
			t.Errorf("docs/promises.md names %s, which is gone", name)
		}
	}
}
