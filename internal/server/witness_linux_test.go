package server

import (
	"testing"

	"kestrelsound.coop/islandline/internal/node"
)

// /proc stands for any file system that is mounted, is not the data's, and is not memory.
func TestAMarkIsKeptOnlyOnAMountedSecondDeviceOrInMemory(t *testing.T) {
	for name, story := range map[string]struct {
		config node.Config
		kept   bool
	}{
		"a mounted device":                         {node.Config{WitnessDir: "/proc"}, true},
		"a mount point on another partition, bare": {node.Config{WitnessDir: "/proc/self"}, false},
		"a mount point that is missing":            {node.Config{WitnessDir: "/proc/missing"}, false},
		"the data's own device":                    {node.Config{WitnessDir: "/proc", DataDir: "/proc/data"}, false},
		"a run directory in memory":                {node.Config{RunDir: "/dev/shm/not/yet/made"}, true},
		"a run directory elsewhere":                {node.Config{RunDir: "/proc/run"}, false},
	} {
		config := story.config
		DropUnsoundWitnesses(&config)
		if kept := config.WitnessDir+config.RunDir != ""; kept != story.kept || kept != (config.WitnessErr == nil) {
			t.Errorf("with %s, the mark is kept: %t (%v)", name, kept, config.WitnessErr)
		}
	}
}
