package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
)

// toyHead begins a toy package, whose tests note in a file that they ran, and on how many cores.
const toyHead = `package toy
import ("fmt"; "os"; "runtime"; "testing")
func note(t *testing.T) {
	ran, _ := os.OpenFile("../ran", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	fmt.Fprintf(ran, "%s@%d\n", t.Name(), runtime.NumCPU())
}
`

// runToy runs a module of these files on one core. It returns the notes of its tests, and all that was printed.
func runToy(t *testing.T, plan []rule, files map[string]string) (ran []string, said string, err error) {
	t.Helper()
	root, module := t.TempDir(), fstest.MapFS{"go.mod": {Data: []byte("module toy\ngo 1.26\n")}}
	for name, text := range files {
		module[name] = &fstest.MapFile{Data: []byte(toyHead + text)}
	}
	if err := os.CopyFS(root, module); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	s := suite{root: root, logs: t.TempDir(), plan: plan, cores: measure.AllowedCores()[:1], out: &out}
	err = s.run(t.Context(), []string{"./..."})
	notes, _ := os.ReadFile(filepath.Join(root, "ran"))
	return slices.Sorted(strings.FieldsSeq(string(notes))), fmt.Sprint(&out, err), err
}

func TestEveryTestRunsOnceAndPinnedWhetherOrNotThePlanKnowsIt(t *testing.T) {
	plan := []rule{{pkg: "cut", cores: 1, each: 2, subtests: map[string]string{"TestFiles": "*.txt"}}, {pkg: "idle", background: true}}
	ran, said, err := runToy(t, plan, map[string]string{
		"new/a_test.go":  `func TestNew(t *testing.T) { note(t) }`,
		"idle/a_test.go": `func TestIdle(t *testing.T) { note(t) }`,
		"cut/x.txt":      "",
		"cut/xy.txt":     "",
		"cut/a_test.go": `func TestA(t *testing.T) { note(t) }
			func TestFiles(t *testing.T) { for _, name := range []string{"x", "xy", "unknown"} { t.Run(name, note) } }
			func TestAB(t *testing.T) { note(t) }
			func FuzzA(f *testing.F) { f.Add(1); f.Fuzz(func(t *testing.T, _ int) { note(t) }) }`,
	})
	want := "FuzzA/seed#0@1 TestA@1 TestAB@1 TestFiles/unknown@1 TestFiles/x@1 TestFiles/xy@1 TestIdle@1 TestNew@1"
	if err != nil || strings.Join(ran, " ") != want || !strings.Contains(said, "(3 of 3)") {
		t.Errorf("it ran %v, and said:\n%s", ran, said)
	}
}

func TestEveryWayOfNotPassingFailsTheRunAndIsExplained(t *testing.T) {
	for name, c := range map[string]struct{ source, want string }{
		"failure":       {`func TestA(t *testing.T) { t.Error("the sum is wrong") }`, "the sum is wrong"},
		"much evidence": {`func TestA(t *testing.T) { for i := range 999 { fmt.Fprintln(t.Output(), "| log"); if i == 500 { t.Error("the wait failed") } } }`, "the wait failed"},
		"subtest":       {`func TestA(t *testing.T) { t.Run("b", (*testing.T).Fail) }`, "go test ./a -run '^TestA$/^b$'"},
		"panic":         {`func TestA(t *testing.T) {}; func TestB(t *testing.T) { go panic("boom"); select {} }`, "panic: boom"},
		"exit code":     {`func TestMain(m *testing.M) { m.Run(); if testing.Verbose() { os.Exit(3) } }; func TestA(t *testing.T) {}`, "exit status 3"},
		"never run":     {`func TestMain(m *testing.M) { if os.Args[1] == "-test.list" { m.Run() } }; func TestA(t *testing.T) {}`, "1 never ended: TestA"},
		"never listed":  {`func TestMain(m *testing.M) {}; func TestA(t *testing.T) {}`, "lists no test"},
		"run twice":     {`func TestMain(m *testing.M) { m.Run(); if testing.Verbose() { m.Run() } }; func TestA(t *testing.T) {}`, "TestA ran 2 times"},
		"no build":      {`func TestA(t *testing.T) { missing() }`, "undefined: missing"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, said, err := runToy(t, nil, map[string]string{"a/a_test.go": c.source})
			if err == nil || !strings.Contains(said, c.want) {
				t.Errorf("want a failure with %q, and it said:\n%s", c.want, said)
			}
		})
	}
}

func TestARaceInAConcurrentPackageFailsTheRun(t *testing.T) {
	const racy = `var sum int; func TestA(t *testing.T) { done := make(chan int); go func() { sum++; close(done) }(); sum++; <-done }`
	if _, said, err := runToy(t, nil, map[string]string{"node/a_test.go": racy}); err == nil || !strings.Contains(said, "race detected") {
		t.Errorf("it said:\n%s", said)
	}
}

func TestShardsRunTogetherAndNeverShareACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shards []*shard
		for _, cores := range []int{8, 2, 2, 3, 1} {
			shards = append(shards, &shard{target: &target{rule: rule{cores: cores}}})
		}
		var taken sync.Map
		began := time.Now()
		schedule(t.Context(), []int{4, 5, 6, 7}, shards, func(s *shard, cores []int) {
			if len(cores) != min(s.target.cores, 4) {
				t.Errorf("a shard that wants %d cores got %v", s.target.cores, cores)
			}
			for _, core := range cores {
				if _, shared := taken.LoadOrStore(core, s); shared {
					t.Errorf("two shards have core %d", core)
				}
				defer taken.Delete(core)
			}
			<-time.After(time.Minute)
		})
		if took := time.Since(began); took != 3*time.Minute {
			t.Errorf("on the fake clock, three rounds took %v", took)
		}
	})
}

func TestThePlanNamesRealPackagesAndRunsEachWholeAndWithItsRaceDetector(t *testing.T) {
	for _, listed := range plan {
		if tests, _ := filepath.Glob(filepath.Join("../../..", listed.pkg, "*_test.go")); len(tests) == 0 {
			t.Errorf("%s has no tests", listed.pkg)
		}
		isEnough := func(r rule) bool { return r.pkg == listed.pkg && r.only == "" && (r.race || !usualRule(r.pkg).race) }
		if !slices.ContainsFunc(plan, isEnough) {
			t.Errorf("the plan runs less of %s than if it were not listed", listed.pkg)
		}
	}
}
