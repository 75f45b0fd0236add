package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/internal/lab/seeds"
)

// These end a shard that hangs. One in the background may last as long as the whole run.
const (
	shardTimeout      = 30 * time.Minute
	backgroundTimeout = 2 * time.Hour
)

// A shard is some of a target's tests, which one process runs.
type shard struct {
	target *target
	number int // from 1
	tests  []string

	// The rest is known once it has run.
	log        string
	cores      int
	wall, busy time.Duration
	transcript transcript
	err        error
}

// cut deals the tests out in turn, since neighbours in a file tend to take equally long.
func cut(t *target) []*shard {
	count := min(1, len(t.tests))
	if t.each > 0 {
		count = (len(t.tests) + t.each - 1) / t.each
	}
	shards := make([]*shard, count)
	for i := range shards {
		shards[i] = &shard{target: t, number: i + 1}
	}
	for i, test := range t.tests {
		shards[i%count].tests = append(shards[i%count].tests, test)
	}
	return shards
}

// selection returns the flags that pick the shard's tests. The first shard takes
// whatever the others do not, so that a subtest of which the rule knows nothing is still run.
func (s *shard) selection() []string {
	if s.number > 1 {
		return []string{"-test.run=" + pattern(s.tests)}
	}
	others := slices.DeleteFunc(slices.Clone(s.target.tests), func(test string) bool { return slices.Contains(s.tests, test) })
	return []string{"-test.run=" + s.target.only, "-test.skip=" + pattern(others)}
}

// pattern matches exactly these tests and subtests.
func pattern(tests []string) string {
	var choices []string
	for _, test := range tests {
		choices = append(choices, "^"+strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^")+"$")
	}
	return strings.Join(choices, "|")
}

var notInFileNames = regexp.MustCompile(`\W+`)

func (s *shard) run(ctx context.Context, cores []int, logs string, variables []string) {
	name := notInFileNames.ReplaceAllString(fmt.Sprint(s.target.rule, " ", s.number), "-")
	s.log, s.cores = filepath.Join(logs, strings.TrimPrefix(name, "-")+".log"), len(cores)
	began := time.Now()
	failure := s.execute(ctx, cores, variables)
	s.wall = time.Since(began)
	s.transcript, s.err = readTranscript(ctx, s.log)
	s.err = errors.Join(failure, s.err)
}

func (s *shard) command(ctx context.Context, cores []int) *exec.Cmd {
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	args, timeout := []string{"--cpu-list", strings.Join(list, ",")}, shardTimeout
	if s.target.background {
		args, timeout = append(args, "chrt", "--idle", "0"), backgroundTimeout
	}
	args = append(args, s.target.binary, "-test.v=test2json", "-test.paniconexit0", "-test.timeout="+timeout.String())
	return exec.CommandContext(ctx, "taskset", slices.Concat(args, s.selection(), s.target.flags)...)
}

func (s *shard) execute(ctx context.Context, cores []int, variables []string) error {
	log, err := os.Create(s.log)
	if err != nil {
		return err
	}
	defer log.Close()
	logs, err := filepath.Abs(filepath.Dir(s.log))
	if err != nil {
		return err
	}
	cmd := s.command(ctx, cores)
	cmd.Args = append(cmd.Args, "-test.artifacts", "-test.outputdir="+logs)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.target.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), seeds.Environment(), variables)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	// A test that panics may leave its child processes running, on cores that the next shard will get.
	defer syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
	err = cmd.Wait()
	s.busy = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return err
}

func (s *shard) String() string {
	if len(s.target.shards) == 1 {
		return s.target.rule.String()
	}
	return fmt.Sprintf("%v (%d of %d)", s.target.rule, s.number, len(s.target.shards))
}
