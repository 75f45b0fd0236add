package cli_test

import (
	"slices"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

// relentlessly WORDS ARGUMENT… kills a command before its first step, then before its second, and so on, until a run ends
// by itself and says the words. Each run has what the killed ones left, so it starts again from the first whenever one ends.
func relentlessly(ts *testscript.TestScript, _ bool, args []string) {
	c := clerk{TestScript: ts}
	deadline := time.Now().Add(5 * patience)
	for step := 1; time.Now().Before(deadline); step++ {
		said, status := c.run(step, args[1:]...)
		switch {
		case status == -1:
		case !slices.Contains([]int{0, 6}, status):
			ts.Fatalf("after a kill at step %d it exits %d", step-1, status)
		case strings.Contains(said, args[0]):
			return
		default:
			step = 0
		}
	}
	ts.Fatalf("it never said %q", args[0])
}
