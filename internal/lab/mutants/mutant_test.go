package mutants

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

var all = flag.Bool("all", false, "hunt every mutant with every test that it names")

// quick are the only tests run without -all.
var quick = Tests{"./internal/ledger", "TestEveryInterleavingSettlesExactlyOnce/round_the_ring$"}

// eachMutant plants those that are wanted, each in a tree and a subtest of its own.
func eachMutant(t *testing.T, wanted func(Mutant) bool, test func(*testing.T, *Tree, Mutant)) {
	patches, _ := filepath.Glob("testdata/*.patch")
	found := false
	for _, patch := range patches {
		mutant, err := Read(patch)
		if err != nil {
			t.Fatal(err)
		}
		if !wanted(mutant) {
			continue
		}
		found = true
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			tree := newTree(t)
			if err := tree.Plant(t.Context(), mutant); err != nil {
				t.Fatal(err)
			}
			test(t, tree, mutant)
		})
	}
	if !found {
		t.Fatal("there are no mutants")
	}
}

func TestEveryPatchAppliesAndCompiles(t *testing.T) {
	checker, err := NewTypeChecker(t.Context(), "../../..")
	if err != nil {
		t.Fatal(err)
	}
	eachMutant(t, func(Mutant) bool { return true }, func(t *testing.T, tree *Tree, _ Mutant) {
		if err := checker.Check(tree); err != nil {
			t.Fatal(err)
		}
	})
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	isRun := func(tests Tests) bool { return *all || tests == quick }
	isHunted := func(mutant Mutant) bool { return slices.ContainsFunc(mutant.CaughtBy, isRun) }
	eachMutant(t, isHunted, func(t *testing.T, tree *Tree, mutant Mutant) {
		for _, tests := range mutant.CaughtBy {
			if isRun(tests) {
				t.Run(filepath.Base(tests.Package), func(t *testing.T) { hunt(t, tree, mutant, tests) })
			}
		}
	})
}

func hunt(t *testing.T, tree *Tree, mutant Mutant, tests Tests) {
	failure, err := tree.Test(t.Context(), tests)
	switch {
	case err != nil:
		t.Fatal(err)
	case failure == "":
		t.Fatalf("it survived %v. %s", tests, mutant.Breaks)
	}
	mustPassWithoutABug(t, tests)
	lines := strings.Split(failure, "\n")
	t.Logf("caught by %s:\n%.600s", tests.Package, strings.Join(lines[max(0, len(lines)-3):], "\n"))
}

var controls sync.Map // of Tests, each with the one run that all mutants share

// mustPassWithoutABug keeps a test that always fails from catching everything.
func mustPassWithoutABug(t *testing.T, tests Tests) {
	control, _ := controls.LoadOrStore(tests, sync.OnceValues(func() (string, error) {
		return newTree(t).Test(t.Context(), tests)
	}))
	if failure, err := control.(func() (string, error))(); failure != "" || err != nil {
		t.Fatalf("%v do not pass even without the bug: %v\n%s", tests, err, failure)
	}
}

// newToyTree is a module that has one constant, and one test of it.
func newToyTree(t *testing.T) *Tree {
	tree := &Tree{Root: t.TempDir(), Scratch: t.TempDir()}
	for name, text := range map[string]string{
		"go.mod":    "module m\n",
		"m.go":      "package m\n\nconst two = 2\n",
		"m_test.go": "package m\nimport (\"os\"; \"testing\")\nfunc TestTwo(t *testing.T) { if two == 0 { os.Exit(1) }; if two != 2 { t.Fail() } }\n",
	} {
		if err := os.WriteFile(filepath.Join(tree.Root, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return tree
}

func toyMutant(from, to string) Mutant {
	patch := "--- a/m.go\n+++ b/m.go\n@@ -7 +7 @@\n-const two = " + from + "\n+const two = " + to + "\n"
	return Mutant{patch: patch, files: []string{"m.go"}}
}

func TestAHunkThatNothingHoldsInPlaceIsRefused(t *testing.T) {
	const heading = "Breaks: it.\nCaught-by: . Two\n--- a/m.go\n+++ b/m.go\n"
	for hunk, held := range map[string]bool{"@@ -1,0 +2 @@\n+var a int\n": false, "@@ -1 +1,2 @@\n package m\n+var a int\n": true} {
		patch := filepath.Join(t.TempDir(), "adds.patch")
		if err := os.WriteFile(patch, []byte(heading+hunk), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(patch); (err == nil) != held {
			t.Errorf("%q: %v", hunk, err)
		}
	}
}

func TestTheTypeCheckerRefusesWhatTheCompilerWould(t *testing.T) {
	tree := newToyTree(t)
	checker, err := NewTypeChecker(t.Context(), tree.Root)
	if err != nil {
		t.Fatal(err)
	}
	for to, compiles := range map[string]bool{"3": true, "three": false, "2 +": false, "2; func f() { unused := 1 }": false} {
		if err := tree.Plant(t.Context(), toyMutant("2", to)); err != nil {
			t.Fatal(err)
		}
		if err := checker.Check(tree); (err == nil) != compiles {
			t.Errorf("const two = %s: %v", to, err)
		}
	}
}

func TestOnlyAFailingTestIsACatch(t *testing.T) {
	tree := newToyTree(t)
	for _, c := range []struct{ from, to, run, want string }{
		{"2", "3", "Two", "caught"},
		{"2", "1 + 1", "Two", "survived"},
		{"9", "3", "Two", "no longer applies"},
		{"2", "three", "Two", "does not compile"},
		{"2", "0", "Two", "neither passed nor failed"},
		{"2", "3", "Renamed", "neither passed nor failed"},
	} {
		got, failure, err := "survived", "", tree.Plant(t.Context(), toyMutant(c.from, c.to))
		if err == nil {
			failure, err = tree.Test(t.Context(), Tests{".", c.run})
		}
		if err != nil {
			got = err.Error()
		} else if failure != "" {
			got = "caught"
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func newTree(t *testing.T) *Tree {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	// The name from t.TempDir is too long for the socket that Chromium puts under it.
	scratch, err := os.MkdirTemp("", "mutant-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(scratch) })
	return &Tree{Root: root, Scratch: scratch}
}
