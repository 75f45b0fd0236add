package cli

import (
	"cmp"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/home"
)

// usualMarkDir is where the runbook mounts the second device, and the shipped unit may write.
const usualMarkDir = "/mnt/islandline-mark"

type markFlags struct {
	MarkDir        string `type:"path" placeholder:"DIR" help:"A directory on a second device, which lets it prove its disk current after a blackout. The default is /mnt/islandline-mark, if a device is mounted there."`
	MarkEveryWrite bool   `help:"Have every commit wait for that device, so that it covers a power cut without warning too. Only for a fast, durable one."`
}

// choose returns the directory for a new node's mark, or "" if there is none.
func (f markFlags) choose(homeDir string) (string, error) {
	mounted := !sameDevice(usualMarkDir, filepath.Dir(usualMarkDir))
	if f.MarkDir == "" && !f.MarkEveryWrite && !mounted {
		return "", nil
	}
	dir := cmp.Or(f.MarkDir, usualMarkDir)
	if sameDevice(dir, homeDir) || f.MarkDir == "" && !mounted {
		return "", usagef("%s is not on a second device, and a mark beside the data proves nothing", dir).
			hinting("mount the device there first")
	}
	probe, err := os.CreateTemp(dir, "probe-")
	if err != nil {
		return "", usagef("the node could not keep its mark in %s: %v", dir, err).
			hinting("give that directory to the node's user; if it is FAT, mount it with uid=islandline")
	}
	probe.Close()
	return dir, os.Remove(probe.Name())
}

// describeMark says what a blackout will mean for a node that is set up so.
func describeMark(config home.Config) string {
	switch {
	case config.MarkDir == "":
		return "Warning: this node has no second device for its mark. After a blackout, three nodes like it cannot restart the region:\n" +
			"nobody can pay until a fourth is up, or an operator vouches for their disks. To mend that, mount a USB stick at\n" +
			usualMarkDir + `, and set "mark_dir" to that in config.json.`
	case config.MarkEveryWrite:
		return "Its mark is in " + config.MarkDir + ". Three nodes like it restart the region after any blackout.\n" +
			"Every payment waits for that device, and a cheap stick will soon wear out."
	}
	return "Its mark is in " + config.MarkDir + ". Three nodes like it restart the region after a blackout, if they were shut down\n" +
		"in good order, so have a UPS do that. If the power goes without warning, they wait for a fourth, or for an operator."
}
