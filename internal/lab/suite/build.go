package main

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/localnet"
)

// A target is a package's test binary, built under one rule.
type target struct {
	rule
	dir, binary string
	tests       []string
	shards      []*shard
}

// build compiles the packages' tests into a directory, and cuts them into shards.
func (s suite) build(ctx context.Context, patterns []string, into string) ([]*target, error) {
	packages, err := s.testedPackages(ctx, patterns)
	if err != nil {
		return nil, err
	}
	var targets []*target
	for i, r := range rulesFor(s.plan, packages) {
		binary := filepath.Join(into, fmt.Sprint(i), filepath.Base(r.pkg)+".test")
		targets = append(targets, &target{rule: r, dir: filepath.Join(s.root, r.pkg), binary: binary})
	}
	if err := s.compile(ctx, targets); err != nil {
		return nil, err
	}
	var linking errgroup.Group
	linking.SetLimit(len(s.cores))
	for _, t := range targets {
		linking.Go(func() error { return t.prepare(ctx) })
	}
	return targets, linking.Wait()
}

// buildProgram builds the program once for all the shards, and returns the variables that tell them where it is.
func (s suite) buildProgram(ctx context.Context, into string) (variables []string, err error) {
	if s.program == "" {
		return nil, nil
	}
	program := filepath.Join(into, filepath.Base(s.program))
	_, err = output(ctx, s.root, "go", "build", "-o", program, s.program)
	return []string{localnet.ProgramVariable + "=" + program}, err
}

// testedPackages returns the directories, within the module, of the packages that have tests.
func (s suite) testedPackages(ctx context.Context, patterns []string) ([]string, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}`
	listed, err := output(ctx, s.root, "go", append([]string{"list", "-f", format}, patterns...)...)
	var packages []string
	for dir := range strings.FieldsSeq(listed) {
		packages = append(packages, filepath.Clean(dir))
	}
	return packages, err
}

// arithmetic names the libraries' inner loops of cryptography, which the race detector does not watch. They start
// no goroutines, and watching them makes handshakes so dear that regions on a slow host cannot keep a leader.
var arithmetic = []string{
	"crypto/internal/fips140/edwards25519/...",
	"crypto/internal/fips140/mlkem/...",
	"crypto/internal/fips140/nistec/...",
	"crypto/internal/fips140/sha3/...",
	"github.com/oasisprotocol/curve25519-voi/curve/...",
	"github.com/oasisprotocol/curve25519-voi/internal/...",
}

func buildFlags(race bool) []string {
	if !race {
		return nil
	}
	flags := []string{"-race"}
	for _, pattern := range arithmetic {
		flags = append(flags, "-gcflags="+pattern+"=-race=false")
	}
	return flags
}

// compile fills the build cache, so that the targets do not each compile what they share.
func (s suite) compile(ctx context.Context, targets []*target) error {
	byRace := map[bool][]string{}
	for _, t := range targets {
		byRace[t.race] = append(byRace[t.race], "./"+t.pkg)
	}
	var compiling errgroup.Group
	for race, packages := range byRace {
		compiling.Go(func() error {
			args := slices.Concat([]string{"list", "-export", "-deps", "-test"}, buildFlags(race), packages)
			_, err := output(ctx, s.root, "go", args...)
			return err
		})
	}
	return compiling.Wait()
}

var listedTest = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// prepare links the binary, and asks it what tests it has.
func (t *target) prepare(ctx context.Context) error {
	args := append([]string{"test", "-c", "-vet=off", "-o", t.binary}, buildFlags(t.race)...)
	if _, err := output(ctx, t.dir, "go", args...); err != nil {
		return err
	}
	listed, err := output(ctx, t.dir, t.binary, "-test.list", cmp.Or(t.only, "."))
	if err != nil {
		return err
	}
	for _, test := range listedTest.FindAllString(listed, -1) {
		t.tests = append(t.tests, t.partsOf(test)...)
	}
	if len(t.tests) == 0 && !strings.Contains(listed, "Benchmark") {
		return fmt.Errorf("%v has test files, but lists no test", t.rule)
	}
	t.shards = cut(t)
	return nil
}

// partsOf returns a test's subtests if the rule knows them, and otherwise the test.
func (t *target) partsOf(test string) (parts []string) {
	if glob, known := t.subtests[test]; known {
		files, _ := filepath.Glob(filepath.Join(t.dir, glob))
		for _, file := range files {
			parts = append(parts, test+"/"+strings.TrimSuffix(filepath.Base(file), filepath.Ext(file)))
		}
	}
	if len(parts) == 0 {
		return []string{test}
	}
	return parts
}

func output(ctx context.Context, dir, name string, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Stderr = dir, &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s in %s: %w\n%s", filepath.Base(name), args[0], dir, err, &complaint)
	}
	return string(out), nil
}
