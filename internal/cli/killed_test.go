package cli_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/rogpeppe/go-internal/testscript"

	"kestrelsound.coop/islandline/internal/lab/seeds"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// killVariable holds the step before which a command kills itself. A step is a write
// to standard output, or a sync, rename or removal by package durable.
const killVariable = "KILL_AT_STEP"

// doomedOutput arranges for that, and returns the command's standard output.
func doomedOutput() io.Writer {
	fatal, _ := strconv.ParseInt(os.Getenv(killVariable), 10, 64)
	if fatal == 0 {
		return os.Stdout
	}
	var steps atomic.Int64
	step := func() {
		if steps.Add(1) == fatal {
			syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}
	durable.Local = errorfs.Wrap(durable.Local, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The directories above the script's own would add many steps that are all alike.
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && strings.HasPrefix(op.Path, os.Getenv("ISLANDLINE_DIR")) {
			step()
		}
		return nil
	}))
	return steppingWriter(step)
}

type steppingWriter func()

func (step steppingWriter) Write(text []byte) (int, error) {
	step()
	return os.Stdout.Write(text)
}

// A clerk believes what commands tell her, and follows their hints.
type clerk struct {
	*testscript.TestScript
	random *rand.Rand
}

// run returns what a command printed, and its exit status, which is -1 if it was killed.
func (c clerk) run(killAt int, args ...string) (said string, status int) {
	c.Setenv(killVariable, strconv.Itoa(killAt))
	defer c.Setenv(killVariable, "")
	err := c.Exec("islandline", append(args, "--timeout", "2m")...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		status = exit.ExitCode()
	} else {
		c.Check(err)
	}
	return c.ReadFile("stdout"), status
}

// persist gives a command, which is killed at a step, and goes on until she has seen that it is done.
// Her later commands are killed at random. It reports whether the first came as far as that step.
func (c clerk) persist(step int, done string, command ...string) (killed bool) {
	said, status := c.run(step, command...)
	killed = status < 0
	for next := command; !strings.Contains(said, done); {
		switch {
		case status == 2 && strings.Contains(c.ReadFile("stderr"), "islandline resend"):
			next = []string{"resend"}
		case status > 0:
			c.Fatalf("after a kill at step %d, %q exits %d", step, next, status)
		default:
			next = command
		}
		said, status = c.run(c.random.IntN(2)*c.random.IntN(2*step), next...)
		if next[0] == "resend" && strings.Contains(said, "Applied once") {
			break
		}
	}
	if _, status := c.run(0, "resend"); status != 0 { // She tidies up, which must pay nothing more.
		c.Fatalf("after a kill at step %d, resend exits %d", step, status)
	}
	return killed
}

// interrupt PAYER PAYEE kills a payment, a payroll and an enrolment before each of their steps
// in turn. Each must be done just once by a clerk who carries on.
func interrupt(ts *testscript.TestScript, _ bool, args []string) {
	payer, payee := args[0], args[1]
	seed := seeds.Fresh(ts.Name()).Uint64()
	ts.Logf("seed %d", seed)
	c := clerk{ts, rand.New(rand.NewPCG(seed, 0))}
	var memos []string
	atEachStep := func(name string, try func(step int, memo string) (killed bool)) {
		step := 1
		for try(step, fmt.Sprintf("%s-%d-of", name, step)) {
			step++
		}
		if step < 5 {
			ts.Fatalf("%s has only %d steps", name, step)
		}
	}
	atEachStep("pay", func(step int, memo string) bool {
		memos = append(memos, memo)
		return c.persist(step, "Paid", "pay", "--as", payer, payee, "0.01", "--memo", memo)
	})
	atEachStep("payroll", func(step int, memo string) bool {
		memos = append(memos, memo+"-wages", memo+"-bonus")
		row := func(cents int, what string) string {
			return fmt.Sprintf("%s,%d.%02d,%s-%s\n", payee, cents/100, cents%100, memo, what)
		}
		ts.Check(os.WriteFile(ts.MkAbs("wages.csv"), []byte(row(2*step-1, "wages")+row(2*step, "bonus")), 0o600))
		return c.persist(step, "Paid", "payroll", "--run", memo, "--yes", "--similar", "pay", "--as", payer, "wages.csv")
	})
	history, _ := c.run(0, "history", "--as", payee, "-n", "1000")
	for _, memo := range memos {
		if times := strings.Count(history, memo); times != 1 {
			ts.Fatalf("%s was paid %d times", memo, times)
		}
	}
	atEachStep("enrol", func(step int, name string) bool {
		invited, _ := c.run(0, "account", "invite", name)
		_, invitation, _ := strings.Cut(invited, "enrol ")
		enrol := []string{"enrol", strings.Fields(invitation)[0], name}
		_, status := c.run(step, enrol...)
		c.run(0, enrol...)
		if said, _ := c.run(0, "balance", "--as", name); !strings.Contains(said, "has 0.00") {
			ts.Fatalf("after a kill at step %d, the member has no account", step)
		}
		return status < 0
	})
}
