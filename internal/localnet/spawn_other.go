//go:build !linux

package localnet

import (
	"errors"
	"os/exec"
	"time"
)

// spawn starts cmd. Only Linux can pin a child to cores, or kill it when its
// parent is killed; elsewhere it shares our process group, and so our Ctrl-C.
func spawn(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

func usableCores() []int { return nil }

func interceptSyncs(func(string) time.Duration) error {
	return errors.New("only Linux can slow a node's syncs")
}
