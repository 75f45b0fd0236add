package server

import (
	"cmp"
	"fmt"
	"log/slog"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/sys/device"
)

// CheckWitnessDir refuses a place where the rollback witness could go back in time with the data, and so
// prove an old disk current. A device that is not mounted leaves just such a place.
func CheckWitnessDir(dir, dataDir string) error {
	switch {
	case !device.IsMountPoint(dir):
		return fmt.Errorf("%s is not on a second device, since none is mounted there", dir)
	case device.SameDisk(dir, dataDir):
		return fmt.Errorf("%s is not on a second device, but on the data's own disk, where a mark proves nothing", dir)
	}
	return nil
}

// DropUnsoundWitnesses lets a node start without the places in which its witness cannot be trusted.
func DropUnsoundWitnesses(config *node.Config) {
	if config.WitnessDir != "" {
		config.WitnessErr = CheckWitnessDir(config.WitnessDir, config.DataDir)
		if config.WitnessErr == nil {
			return
		}
		config.WitnessDir = ""
	}
	if config.RunDir != "" && !device.InMemory(config.RunDir) {
		notInMemory := fmt.Errorf("the run directory %s is not in memory, so a mark there could be copied or restored with the data", config.RunDir)
		config.WitnessErr = cmp.Or(config.WitnessErr, notInMemory)
		config.RunDir = ""
	}
}

func logWitnesses(config node.Config, log *slog.Logger) {
	if config.WitnessErr != nil {
		log.Error("a place for the mark is not used", "because", config.WitnessErr)
	}
	if config.WitnessDir == "" && config.RunDir == "" {
		log.Warn("with no run_dir or mark_dir, this node counts only once three others have brought it up to date, or all five are up")
	}
}
