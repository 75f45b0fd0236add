package house

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/client"
)

// link matches a link within the repository: its words, its file and its anchor.
var link = regexp.MustCompile(`\[([^\]]*)\]\(([^)#:]*)#?([^):]*)\)`)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// anchors returns the name that GitHub gives to each heading of a page.
func anchors(t *testing.T, page string) (names []string) {
	heading, punctuation := regexp.MustCompile(`(?m)^#+ (.*)`), regexp.MustCompile(`[^\pL\pN_ -]`)
	for _, match := range heading.FindAllStringSubmatch(read(t, page), -1) {
		words := punctuation.ReplaceAllString(link.ReplaceAllString(match[1], "$1"), "")
		names = append(names, strings.ReplaceAll(strings.ToLower(words), " ", "-"))
	}
	return names
}

// A link to a part of a page must also name one of that page's headings.
func TestEachLinkLeadsToAFile(t *testing.T) {
	top, _ := filepath.Glob("../../../*.md")
	pages, _ := filepath.Glob("../../../*/*.md")
	journal, _ := filepath.Glob("../../../journal/*/*.md")
	beside := []string{"../../../client/typescript/README.md", "../drill/README.md"}
	for _, page := range slices.Concat(top, pages, journal, beside) {
		for _, match := range link.FindAllStringSubmatch(read(t, page), -1) {
			target, file, anchor := page, match[2], match[3]
			if file != "" {
				target = filepath.Join(filepath.Dir(page), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which is gone", page, file)
			} else if anchor != "" && filepath.Ext(target) == ".md" && !slices.Contains(anchors(t, target), anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", page, file, anchor)
			}
		}
	}
}

// A hint sends its reader to a section of the manual by name, as in: see "Clocks" in docs/operate.md.
func TestEachHintNamesAHeadingOfTheManual(t *testing.T) {
	hint, checked := regexp.MustCompile(`"([^"\\]+)\\?" in (docs/\w+\.md)`), 0
	eachFile(t, func(path string) {
		if filepath.Ext(path) != ".go" {
			return
		}
		for _, match := range hint.FindAllStringSubmatch(read(t, path), -1) {
			checked++
			if heading, page := match[1], match[2]; !strings.Contains(read(t, "../../../"+page), "# "+heading+"\n") {
				t.Errorf("%s names %q, which is no heading of %s", path, heading, page)
			}
		}
	})
	if checked == 0 {
		t.Error("no hint names a heading")
	}
}

func TestTheGuaranteesNameTestsThatExist(t *testing.T) {
	notInNames := regexp.MustCompile(`\W`)
	for _, match := range link.FindAllStringSubmatch(read(t, "../../../docs/concepts.md"), -1) {
		words, file := match[1], match[2]
		declaration := regexp.MustCompile(`(?i)func Test` + notInNames.ReplaceAllString(words, "") + `\(`)
		if strings.HasSuffix(file, "_test.go") && !declaration.MatchString(read(t, "../../../docs/"+file)) {
			t.Errorf("%s has no test named %q", file, words)
		}
	}
}

func TestTheJournalIndexesEveryEntry(t *testing.T) {
	index := read(t, "../../../journal/README.md")
	entries, _ := filepath.Glob("../../../journal/*.md")
	for _, entry := range entries {
		if name := filepath.Base(entry); name != "README.md" && !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md does not list %s", name)
		}
	}
}

// testName is how documents name a test or a script: by its package, and then itself.
var testName = regexp.MustCompile(`\w+\.(Test\w+|txtar)`)

// eachFile visits the repository's files.
func eachFile(t *testing.T, visit func(path string)) {
	err := filepath.WalkDir("../../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			visit(path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// testSources returns the text of every file of tests, by its path.
func testSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	eachFile(t, func(path string) {
		if strings.HasSuffix(path, "_test.go") {
			sources[path] = read(t, path)
		}
	})
	return sources
}

// declaredTests returns every name that testName may rightly match.
func declaredTests(t *testing.T) map[string]bool {
	exists := map[string]bool{}
	eachFile(t, func(path string) { exists[filepath.Base(path)] = true })
	declared := regexp.MustCompile(`(?m)^func (Test\w+)`)
	for path, source := range testSources(t) {
		for _, match := range declared.FindAllStringSubmatch(source, -1) {
			exists[filepath.Base(filepath.Dir(path))+"."+match[1]] = true
		}
	}
	return exists
}

func TestEachPromiseNamesTestsThatExist(t *testing.T) {
	exists := declaredTests(t)
	for _, list := range []string{"check/PROMISES.md", "docs/limits.md"} {
		for _, name := range testName.FindAllString(read(t, "../../../"+list), -1) {
			if !exists[name] {
				t.Errorf("%s names %s, which is gone", list, name)
			}
		}
	}
}

func TestTheAPIDocumentGivesEachCodeItsAnswer(t *testing.T) {
	document := read(t, "../../../docs/api.md")
	for _, code := range client.Codes() {
		row := regexp.MustCompile(fmt.Sprintf("(?m)^\\|[^|]*`%s`[^|]*\\| `%s` \\|", code, code.Answer()))
		if !row.MatchString(document) {
			t.Errorf("docs/api.md has no row that gives %s the answer %s", code, code.Answer())
		}
	}
}
