package house

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	bugHead = regexp.MustCompile(`\A# .+\n\n- Kind: (?:lost data|wrong answer|crash or hang|security|load|weak check)\n- State: (fixed|open)\n- Test: ((?:.+\n)+)`)
	// bugSections are those that a bug's file must have, by its state.
	bugSections = map[string][]string{
		"fixed": {"How it showed", "What caused it", "How it was fixed", "What it cost"},
		"open":  {"How it showed", "What caused it", "What was tried", "Known issue"},
	}
)

// openBugs returns the names of the bugs that the journal says are open, and checks each file's shape on the way.
func openBugs(t *testing.T) map[string]bool {
	open := map[string]bool{}
	index := read(t, "../../journal/bugs/README.md")
	exists := declaredTests(t)
	files, _ := filepath.Glob("../../journal/bugs/*.md")
	for _, file := range files {
		name := filepath.Base(file)
		if name == "README.md" {
			continue
		}
		text := read(t, file)
		head := bugHead.FindStringSubmatch(text)
		if head == nil {
			t.Errorf("%s does not begin with a title, a kind, a state and a test", name)
			continue
		}
		state, tests := head[1], testName.FindAllString(head[2], -1)
		if len(tests) == 0 {
			t.Errorf("%s names no test", name)
		}
		for _, test := range tests {
			if !exists[test] {
				t.Errorf("%s names %s, which is gone", name, test)
			}
		}
		for _, section := range bugSections[state] {
			if !strings.Contains(text, "\n## "+section+"\n") {
				t.Errorf("%s has no section %q", name, section)
			}
		}
		if !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/bugs/README.md does not list %s", name)
		}
		if state == "open" {
			open[strings.TrimSuffix(name, ".md")] = true
		}
	}
	return open
}

func TestEachOpenBugHasAFailingTestAndIsAKnownIssue(t *testing.T) {
	open := openBugs(t)
	marked := map[string]bool{}
	mark := regexp.MustCompile(`knownbug\.StillFails\(t, "([\w-]+)"`)
	for _, source := range testSources(t) {
		for _, match := range mark.FindAllStringSubmatch(source, -1) {
			marked[match[1]] = true
		}
	}
	known := map[string]bool{}
	_, issues, _ := strings.Cut(read(t, "../../README.md"), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	for _, match := range regexp.MustCompile(`\(journal/bugs/([a-z0-9-]+)\.md\)`).FindAllStringSubmatch(issues, -1) {
		known[match[1]] = true
	}
	for what, names := range map[string]map[string]bool{"a test that is expected to fail": marked, "a known issue in the README": known} {
		for name := range open {
			if !names[name] {
				t.Errorf("%s is open, and lacks %s", name, what)
			}
		}
		for name := range names {
			if !open[name] {
				t.Errorf("%s has %s, and is no open bug", name, what)
			}
		}
	}
}
