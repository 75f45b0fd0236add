package localnet

import (
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawn starts cmd on the given cores. The caller must be locked to its thread
// for as long as the child lives: the child inherits that thread's affinity,
// and is killed when that thread ends, however this process dies.
func spawn(cmd *exec.Cmd, cores []int) error {
	if len(cores) > 0 {
		var set unix.CPUSet
		for _, core := range cores {
			set.Set(core)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return err
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

// usableCores lists the cores that this process may run on.
func usableCores() []int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}
