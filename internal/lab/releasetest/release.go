// Package releasetest gives tests the real programs of earlier releases.
//
// Each is built from the repository's history, once for each machine, and kept
// in the user's cache directory.
package releasetest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kestrelsound.coop/islandline/internal/bundled"
)

// commits are the releases, by the highest level that each knows.
var commits = map[int]string{
	1: "e1dfa2241a8680648d9e62d1bb5021bcf66754e9",
	2: "5bbbacc2cb201858818e8b6abcc3fbaa9adeb8c0",
	3: "82d4b40721e5e478a090cfc509a7369c7a7b3283",
	4: "fb153be66c5160ccf7b95220a8e2c983d54325b7",
}

// Program is ProgramOf for level 1.
func Program(t testing.TB) string {
	t.Helper()
	return ProgramOf(t, 1)
}

// ProgramOf returns the path of the islandline that was released at a level. Other tests share the file, so leave it as it is.
func ProgramOf(t testing.TB, level int) string {
	t.Helper()
	return ToolOf(t, level, nil)
}

// ToolOf is ProgramOf for another program, of one file, that uses the release's packages.
func ToolOf(t testing.TB, level int, tool []byte) string {
	t.Helper()
	program, err := inUsersCache(t.Context(), commits[level], tool)
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// Bundle puts the bundled 0.3 on the PATH of this process, and so of those that it starts.
func Bundle(t testing.TB) {
	t.Helper()
	if err := PutBundledOnPath(); err != nil {
		t.Fatal(err)
	}
}

// PutBundledOnPath is Bundle for a caller that has no test at hand.
var PutBundledOnPath = sync.OnceValue(func() error {
	ctx := context.Background()
	root, err := run(ctx, ".", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	source := filepath.Join(root, "internal", "bundled")
	recipe, err := run(ctx, source, "find", "build", "_added", "-type", "f", "-exec", "cat", "{}", "+")
	if err != nil {
		return err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return err
	}
	dir := filepath.Join(cache, "islandline", "releases", fmt.Sprintf("bundled-%.8x", sha256.Sum256([]byte(recipe))))
	_, err = buildOnce(filepath.Join(dir, bundled.Name), func(program string) error {
		_, err := run(ctx, source, "./build", program)
		return err
	})
	if err != nil {
		return err
	}
	return os.Setenv("PATH", os.Getenv("PATH")+string(os.PathListSeparator)+dir)
})

func inUsersCache(ctx context.Context, commit string, tool []byte) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	return cached(ctx, filepath.Join(cache, "islandline", "releases"), commit, tool)
}

// cached builds commit's program, or a tool, unless the cache has it.
func cached(ctx context.Context, cache, commit string, tool []byte) (string, error) {
	name := "islandline"
	if tool != nil {
		name = fmt.Sprintf("tool-%.8x", sha256.Sum256(tool))
	}
	dir := filepath.Join(cache, commit+"-"+runtime.GOOS+"-"+runtime.GOARCH)
	return buildOnce(filepath.Join(dir, name), func(program string) error { return build(ctx, commit, tool, program) })
}

// buildOnce builds a program unless it exists. The lock spares other
// processes the same work, and the rename keeps half a program out of the cache.
func buildOnce(program string, build func(program string) error) (string, error) {
	dir := filepath.Dir(program)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("locking %s: %w", dir, err)
	}
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	if err := build(program + ".partial"); err != nil {
		return "", err
	}
	return program, os.Rename(program+".partial", program)
}

func build(ctx context.Context, commit string, tool []byte, program string) error {
	source, err := os.MkdirTemp("", "release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	archive := filepath.Join(source, "source.tar")
	root, err := run(ctx, ".", "git", "rev-parse", "--show-toplevel")
	if err == nil {
		_, err = run(ctx, root, "git", "archive", "--output", archive, commit)
	}
	if err != nil {
		return fmt.Errorf("cannot read release %.8s from git history: %w\nhint: the tests need a full clone; in a shallow one, run git fetch --unshallow", commit, err)
	}
	if _, err := run(ctx, source, "tar", "-xf", archive); err != nil {
		return err
	}
	main := "./cmd/islandline"
	if tool != nil {
		main = "tool.go"
		if err := os.WriteFile(filepath.Join(source, main), tool, 0o644); err != nil {
			return err
		}
	}
	_, err = run(ctx, source, "go", "build", "-buildvcs=false", "-o", program, main)
	return err
}

func run(ctx context.Context, dir, name string, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, name, args...)
	// Flags meant for the build under test must not reach a program that every later test shares.
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), "GOFLAGS=", "GOWORK=off"), &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", name, args[0], err, strings.TrimSpace(complaint.String()))
	}
	return strings.TrimSpace(string(out)), nil
}
