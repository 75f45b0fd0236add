// Package bundled runs release 0.3, which comes with this one for data that is older than [charter.Floor].
//
// A command hands its whole work over with [Exec]. A backup that 0.3 could not restore by itself, since
// the network has gone beyond level 3, is brought as far as the floor with [Lift].
//
// These are left to 0.3:
//
//   - `node`, `backup salvage` and `backup restore --with-log`, if the ledger has not applied the switch to
//     level 3. If its region has since activated level 4, such a node must start with no data instead.
//   - `upgrade`, `init found`, `confirm`, `corrections`, `reconcile`, and `recover` in the office, if the
//     charter lacks that switch.
//   - `backup restore`, and `recover` at a machine, if the backup and the charter both lack it. If only the
//     backup does, it is lifted, and then restores only a whole region.
//   - A follower's log as far as the switch, if its base lacks that.
//   - `migrate`, always.
//
// The script "build" makes the program from that release's commit and the files in _added.
package bundled

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
)

// Name is the program's.
const Name = "islandline-0.3"

// Missing is the error of a machine that lacks the program. It is the path at which that belongs.
type Missing string

func (m Missing) Error() string {
	return "this needs the bundled program " + Name + ", which is neither beside islandline nor on the PATH"
}

// Remedy says how to get the program.
func (m Missing) Remedy() string {
	return "install it from the release, or build it in a full clone with: internal/bundled/build " + string(m)
}

// Find returns the path of the program, or else Missing.
func Find() (string, error) {
	own, err := os.Executable()
	if err != nil {
		return "", err
	}
	beside := filepath.Join(filepath.Dir(own), Name)
	if runtime.GOOS == "windows" {
		beside += ".exe"
	}
	for _, name := range []string{beside, filepath.Base(beside)} {
		if program, err := exec.LookPath(name); err == nil {
			return program, nil
		}
	}
	return "", Missing(beside)
}

// Exec turns this process into the program, so that a service manager and a signal find it.
// It returns only if the program cannot be run.
func Exec(program string, args []string) error {
	if runtime.GOOS != "windows" {
		return syscall.Exec(program, append([]string{program}, args...), os.Environ())
	}
	child := exec.Command(program, args...)
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := child.Run(); child.ProcessState == nil {
		return err
	}
	os.Exit(child.ProcessState.ExitCode())
	return nil
}
