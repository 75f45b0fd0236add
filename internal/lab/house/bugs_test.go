package house

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	bugHead = regexp.MustCompile(`\A# .+\n\n- Kind: (?:lost data|wrong answer|crash or hang|security|load|weak check)\n- State: (fixed|open|limit)\n- Test: ((?:.+\n)+)`)
	// bugSections are those that a bug's file must have, by its state.
	bugSections = map[string][]string{
		"fixed": {"How it showed", "What caused it", "How it was fixed", "What it cost"},
		"open":  {"How it showed", "What caused it", "What was tried", "Known issue"},
		"limit": {"How it showed", "What caused it", "What was tried", "Why no fix is possible"},
	}
)

// unfixedBugs returns the state of each bug that the journal does not call fixed, and checks each file's shape on the way.
func unfixedBugs(t *testing.T) map[string]string {
	open := map[string]string{}
	index := read(t, "../../../journal/bugs/README.md")
	exists := declaredTests(t)
	files, _ := filepath.Glob("../../../journal/bugs/*.md")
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
		if state != "fixed" {
			open[strings.TrimSuffix(name, ".md")] = state
		}
	}
	return open
}

func TestEachOpenBugHasAFailingTestAndIsAKnownIssue(t *testing.T) {
	unfixed := unfixedBugs(t)
	marked := map[string]bool{}
	mark := regexp.MustCompile(`knownbug\.StillFails\(t, "([\w-]+)"`)
	for _, source := range testSources(t) {
		for _, match := range mark.FindAllStringSubmatch(source, -1) {
			marked[match[1]] = true
			if unfixed[match[1]] == "" {
				t.Errorf("%s has a test that is expected to fail, and is neither open nor a limit", match[1])
			}
		}
	}
	listed := map[string]map[string]bool{
		"open":  bugsListed(t, "docs/limits.md", "Known issues"),
		"limit": bugsListed(t, "docs/limits.md", "Known limits"),
	}
	for name, state := range unfixed {
		if !marked[name] {
			t.Errorf("%s is not fixed, and lacks a test that is expected to fail", name)
		}
		if !listed[state][name] {
			t.Errorf("%s is in the state %q, and docs/limits.md does not list it so", name, state)
		}
	}
	for state, names := range listed {
		for name := range names {
			if unfixed[name] != state {
				t.Errorf("docs/limits.md lists %s as in the state %q, and its file does not", name, state)
			}
		}
	}
}

func TestTheReadmeNamesNoBugThatIsFixed(t *testing.T) {
	unfixed := unfixedBugs(t)
	for name := range bugsListed(t, "README.md", "Known issues") {
		if unfixed[name] == "" {
			t.Errorf("README.md lists %s, which is neither open nor a limit", name)
		}
	}
}

// bugsListed returns the bugs that one section of a page links to.
func bugsListed(t *testing.T, page, heading string) map[string]bool {
	_, section, found := strings.Cut(read(t, "../../../"+page), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("%s has no section %q", page, heading)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	names := map[string]bool{}
	for _, match := range regexp.MustCompile(`journal/bugs/([a-z0-9-]+)\.md\)`).FindAllStringSubmatch(section, -1) {
		names[match[1]] = true
	}
	return names
}
