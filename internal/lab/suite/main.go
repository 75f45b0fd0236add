// Suite runs the tests of the packages named, or of all. It is the body of make test.
//
// Most tests here wait on real nodes and timers. One at a time they leave the machine
// idle, and all at once they starve each other into elections. So the tests are cut into
// shards, each one process pinned to cores for which no other shard competes. The run
// fails unless every test that the binaries list ended exactly once.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/seeds"
)

// A suite is one run of a module's tests.
type suite struct {
	root    string // of the module
	logs    string // a directory for each shard's whole output, and the logs of failed tests' nodes
	program string // the package of the program that tests run as a process, if any
	plan    []rule
	cores   []int
	out     io.Writer
}

func main() {
	flag.Usage = func() { fmt.Fprintln(os.Stderr, "usage: go run ./internal/lab/suite [packages]") }
	flag.Parse()
	patterns := flag.Args()
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	cores := measure.AllowedCores()
	cores = cores[:min(len(cores), runtime.GOMAXPROCS(0))] // A container's quota may be less than it can see.
	s := suite{root: ".", logs: "bin/test-logs", program: "./cmd/islandline", plan: plan, cores: cores, out: os.Stdout}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := s.run(ctx, patterns)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func (s suite) run(ctx context.Context, patterns []string) error {
	began := time.Now()
	binaries, err := os.MkdirTemp("", "suite-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaries)
	if err := errors.Join(os.RemoveAll(s.logs), os.MkdirAll(s.logs, 0o755)); err != nil {
		return err
	}
	targets, err := s.build(ctx, patterns, binaries)
	if err != nil {
		return err
	}
	variables, err := s.buildProgram(ctx, binaries)
	if err != nil {
		return err
	}
	var shards []*shard
	for _, target := range targets {
		shards = append(shards, target.shards...)
	}
	if len(shards) == 0 {
		return fmt.Errorf("there are no tests in %v", patterns)
	}
	fmt.Fprintf(s.out, "built in %.0fs; running %d shards on %d cores with %s=%s\n",
		time.Since(began).Seconds(), len(shards), len(s.cores), seeds.Variable, seeds.Origin())
	schedule(ctx, s.cores, shards, func(shard *shard, cores []int) {
		shard.run(ctx, cores, s.logs, variables)
		fmt.Fprintln(s.out, shard.summary())
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return report(s.out, targets, time.Since(began))
}
