package releasetest

import (
	"os/exec"
	"strings"
	"testing"
)

// The previous release is the last that has no --version.
func TestTheProgramIsThePreviousRelease(t *testing.T) {
	out, _ := exec.Command(Program(t), "--version").CombinedOutput()
	if !strings.Contains(string(out), "unknown flag --version") {
		t.Errorf("islandline --version said:\n%s", out)
	}
}

func TestAHistoryWithoutTheReleaseSaysHowToGetIt(t *testing.T) {
	_, err := cached(t.Context(), t.TempDir(), strings.Repeat("1", len(commits[1])), nil)
	if err == nil || !strings.Contains(err.Error(), "git fetch --unshallow") {
		t.Errorf("got %v", err)
	}
}
