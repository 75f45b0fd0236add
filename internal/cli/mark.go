package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
)

// usualMarkDir is where the runbook mounts the second device, and the shipped unit may write.
const usualMarkDir = "/mnt/islandline-mark"

type markFlags struct {
	MarkDir string `type:"path" placeholder:"DIR" help:"Where a second device is mounted, which lets it prove its disk current after a blackout. The default is /mnt/islandline-mark, if a device is mounted there."`
}

// choose returns the directory for a new node's mark, or "" if there is none.
func (f markFlags) choose(homeDir string) (string, error) {
	if f.MarkDir == "" && !isMountPoint(usualMarkDir) {
		return "", nil
	}
	dir := cmp.Or(f.MarkDir, usualMarkDir)
	if err := checkMarkDir(dir, homeDir); err != nil {
		return "", usagef("%v", err).hinting("mount a second device there first")
	}
	probe, err := os.CreateTemp(dir, "probe-")
	if err != nil {
		return "", usagef("the node could not keep its mark in %s: %v", dir, err).
			hinting("give that directory to the node's user; if it is FAT, mount it with uid=islandline")
	}
	probe.Close()
	return dir, os.Remove(probe.Name())
}

// checkMarkDir refuses a place where the mark could go back in time with the data, and so
// prove an old disk current. A device that is not mounted leaves just such a place.
func checkMarkDir(dir, dataDir string) error {
	switch {
	case !isMountPoint(dir):
		return fmt.Errorf("%s is not on a second device, since none is mounted there", dir)
	case sameDisk(dir, dataDir):
		return fmt.Errorf("%s is not on a second device, but on the data's own disk, where a mark proves nothing", dir)
	}
	return nil
}

// dropUnsoundMarks lets a node start without the places in which its mark cannot be trusted.
func dropUnsoundMarks(config *node.Config) {
	if config.MarkDir != "" {
		config.MarkErr = checkMarkDir(config.MarkDir, config.DataDir)
		if config.MarkErr == nil {
			return
		}
		config.MarkDir = ""
	}
	if config.RunDir != "" && !inMemory(config.RunDir) {
		notInMemory := fmt.Errorf("the run directory %s is not in memory, so a mark there could be copied or restored with the data", config.RunDir)
		config.MarkErr = cmp.Or(config.MarkErr, notInMemory)
		config.RunDir = ""
	}
}

func logMarks(config node.Config, log *slog.Logger) {
	if config.MarkErr != nil {
		log.Error("a place for the mark is not used", "because", config.MarkErr)
	}
	if config.MarkDir == "" && config.RunDir == "" {
		log.Warn("with no run_dir or mark_dir, this node counts only once three others have brought it up to date, or all five are up")
	}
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
