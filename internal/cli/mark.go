package cli

import (
	"cmp"
	"os"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/server"
	"kestrelsound.coop/islandline/internal/sys/device"
)

// usualMarkDir is where the manual mounts the second device, and the shipped unit may write.
const usualMarkDir = "/mnt/islandline-mark"

type markFlags struct {
	MarkDir string `type:"path" placeholder:"DIR" help:"Where a second device is mounted, which lets it prove its disk current after a blackout. The default is /mnt/islandline-mark, if a device is mounted there."`
}

// choose returns the directory for a new node's mark, or "" if there is none.
func (f markFlags) choose(homeDir string) (string, error) {
	if f.MarkDir == "" && !device.IsMountPoint(usualMarkDir) {
		return "", nil
	}
	dir := cmp.Or(f.MarkDir, usualMarkDir)
	if err := server.CheckWitnessDir(dir, homeDir); err != nil {
		return "", failure.Usagef("%v", err).Hinting("mount a second device there first")
	}
	probe, err := os.CreateTemp(dir, "probe-")
	if err != nil {
		return "", failure.Usagef("the node could not keep its mark in %s: %v", dir, err).
			Hinting("give that directory to the node's user; if it is FAT, mount it with uid=islandline")
	}
	probe.Close()
	return dir, os.Remove(probe.Name())
}

// describeMark says what a blackout will mean for a node that is set up so.
func describeMark(config home.Config) string {
	if config.MarkDir == "" {
		return "Warning: this node has no second device for its mark. After a blackout, three or four nodes like it cannot restart the region:\n" +
			"nobody can pay until all five are up, or an operator acts. To mend that, mount a small SSD at\n" +
			usualMarkDir + `, and set "mark_dir" to that in config.json.`
	}
	return "Its mark is in " + config.MarkDir + ". Three nodes like it restart the region after any blackout.\n" +
		"Every payment waits for that device, and a cheap stick would soon wear out."
}
