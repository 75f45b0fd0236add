// Package mutants shows that the tests can fail, by planting bugs for them to find.
//
// A mutant is a patch in testdata, under a heading:
//
//	Breaks: P2. Apply does not look an order's id up.
//	Caught-by: ./internal/lab/sim TestEveryPromise
//
// Each Caught-by line is a package and a pattern for go test -run, and every one
// must fail. The patch reaches the compiler as an overlay, so the tree never
// changes. Write it with git diff -U0: it then applies for as long as the lines
// that it replaces are anywhere in their file. A hunk that only adds lines
// needs one line of context, or an edit above it would move it unnoticed.
package mutants

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/internal/localnet"
)

// A Mutant is one planted bug.
type Mutant struct {
	Name, Breaks string
	CaughtBy     []Tests

	patch string
	files []string // relative to the module's root
}

// Tests are some of one package's tests.
type Tests struct{ Package, Run string }

// Read reads a patch and its heading.
func Read(patch string) (Mutant, error) {
	text, err := os.ReadFile(patch)
	m := Mutant{Name: strings.TrimSuffix(filepath.Base(patch), ".patch"), patch: string(text)}
	for _, line := range strings.Split(m.patch, "\n") {
		switch label, rest, _ := strings.Cut(line, " "); label {
		case "Breaks:":
			m.Breaks = rest
		case "Caught-by:":
			pkg, run, _ := strings.Cut(rest, " ")
			m.CaughtBy = append(m.CaughtBy, Tests{pkg, run})
		case "@@":
			if replaced, _, _ := strings.Cut(rest, " "); strings.HasSuffix(replaced, ",0") {
				return m, fmt.Errorf("%s: the hunk %q only adds lines, so it needs a line of context (git diff -U1)", patch, line)
			}
		case "+++":
			m.files = append(m.files, strings.TrimPrefix(rest, "b/"))
		}
	}
	if err == nil && (m.Breaks == "" || m.CaughtBy == nil || m.files == nil) {
		err = fmt.Errorf("%s needs a Breaks line, a Caught-by line and a diff", patch)
	}
	return m, err
}

// A Tree is a module as the go command is to see it.
type Tree struct {
	Root    string
	Scratch string // an empty directory

	planted map[string]string // the patched copy of each file
	overlay string
}

// Plant patches copies of the mutant's files.
func (t *Tree) Plant(ctx context.Context, m Mutant) error {
	t.planted = map[string]string{}
	for _, file := range m.files {
		original, planted := filepath.Join(t.Root, file), filepath.Join(t.Scratch, file)
		source, err := os.ReadFile(original)
		if err := errors.Join(err, os.MkdirAll(filepath.Dir(planted), 0o700), os.WriteFile(planted, source, 0o600)); err != nil {
			return err
		}
		t.planted[original] = planted
	}
	apply := t.command(ctx, t.Scratch, "git", "apply", "--unidiff-zero", "--ignore-whitespace")
	apply.Stdin = strings.NewReader(m.patch)
	if out, err := apply.CombinedOutput(); err != nil {
		return fmt.Errorf("the patch no longer applies: %w\n%s", err, out)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": t.planted})
	t.overlay = filepath.Join(t.Scratch, "overlay.json")
	return os.WriteFile(t.overlay, overlay, 0o600)
}

// Test runs tests until the first fails, and returns what that one said. It
// returns nothing if all pass. Any other end, such as a timeout, is an error.
func (t *Tree) Test(ctx context.Context, tests Tests) (failure string, err error) {
	binary := filepath.Join(t.Scratch, "tests")
	compile := t.command(ctx, t.Root, "go", "test", "-c", "-vet=off", "-ldflags=-w", "-o", binary, tests.Package)
	if out, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not compile: %w\n%s", err, out)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// In this form a parallel test reports as it ends, not when its siblings have.
	run := t.command(ctx, filepath.Join(t.Root, tests.Package), binary, "-test.v=test2json", "-test.timeout=15m", "-test.run", tests.Run)
	out, err := run.StdoutPipe()
	run.Stderr = run.Stdout
	if err := errors.Join(err, run.Start()); err != nil {
		return "", err
	}
	said, failed := follow(bufio.NewScanner(out))
	if failed {
		stop()
	}
	switch err := run.Wait(); {
	case failed:
		return said, nil
	case err != nil || !strings.Contains(said, "--- PASS") || strings.Contains(said, "no tests to run"):
		return "", fmt.Errorf("%v neither passed nor failed (%v):\n%s", tests, err, said)
	}
	return "", nil
}

// follow reads up to the first test that fails or panics, and returns the last few lines.
func follow(lines *bufio.Scanner) (last string, failed bool) {
	const kept = 40
	var said []string
	for lines.Buffer(nil, 16<<20); !failed && lines.Scan(); {
		line := strings.TrimLeft(lines.Text(), "\x16 ")
		crashed := strings.HasPrefix(line, "panic: ") && !strings.HasPrefix(line, "panic: test timed out")
		failed = crashed || strings.HasPrefix(line, "--- FAIL")
		if !strings.HasPrefix(line, "===") {
			said = append(said[max(0, len(said)+1-kept):], line)
		}
	}
	return strings.Join(said, "\n"), failed
}

// command passes the overlay on in the environment, since the drills build the
// product for themselves.
func (t *Tree) command(ctx context.Context, dir, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "TMPDIR="+t.Scratch, "GIT_CEILING_DIRECTORIES="+filepath.Dir(t.Scratch))
	// A property test need not shrink a planted failure, and must not save it in the tree.
	cmd.Env = append(cmd.Env, "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	cmd.Env = append(cmd.Env, localnet.ProgramVariable+"=") // That program has no bug planted.
	if t.overlay != "" {
		cmd.Env = append(cmd.Env, "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+t.overlay)
	}
	return cmd
}
