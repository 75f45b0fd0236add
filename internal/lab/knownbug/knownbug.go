// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is written as it will read once the bug is fixed, under one more statement:
//
//	func TestAGrantIsNeverPaidTwice(t *testing.T) {
//		if knownbug.StillFails(t, "grant-paid-twice", `the purse holds \d+, and not 30`) {
//			return
//		}
//		...
//
// The test still runs, in a process of its own, so it may fail by a panic too.
package knownbug

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// trialVariable tells a process that it was started to run the body of the test that it names.
const trialVariable = "ISLANDLINE_KNOWN_BUG"

// trialTimeout bounds a test that hangs, which is no way to show a bug.
const trialTimeout = 5 * time.Minute

// StillFails runs the calling test again in another process, and fails t unless that run
// fails with output that matches the regular expression reason. The bug is the name of its
// file in journal/bugs, without the extension.
//
// It returns true in the first process, where the caller must return at once, and false in the
// second, where the caller goes on to show the bug.
func StillFails(t *testing.T, bug, reason string) bool {
	t.Helper()
	if os.Getenv(trialVariable) == t.Name() {
		return false
	}
	if err := try(t.Context(), t.Name(), regexp.MustCompile(reason)); err != nil {
		t.Errorf("the test of the open bug in journal/bugs/%s.md %v", bug, err)
	}
	return true
}

// try runs one test of this program, and returns nil only if it fails for the reason.
func try(ctx context.Context, test string, reason *regexp.Regexp) error {
	program, err := os.Executable()
	if err != nil {
		return fmt.Errorf("could not be started: %w", err)
	}
	levels := strings.Split(test, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	trial := exec.CommandContext(ctx, program, "-test.run="+strings.Join(levels, "/"), "-test.timeout="+trialTimeout.String())
	trial.Env = append(os.Environ(), trialVariable+"="+test)
	// A process that a panicking test leaves behind may hold the output open.
	trial.WaitDelay = 10 * time.Second
	output, err := trial.CombinedOutput()

	var exit *exec.ExitError
	switch {
	case err == nil:
		return errors.New("passed. If the bug is fixed, remove the mark and say so in that file and docs/limits.md")
	case !errors.As(err, &exit):
		return fmt.Errorf("could not be run: %w", err)
	case !reason.Match(output):
		return fmt.Errorf("failed for another reason than %q:\n%s", reason, output)
	}
	return nil
}
