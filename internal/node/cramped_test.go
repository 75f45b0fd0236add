package node_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestANodeThatMissedMoreThanTheLogHoldsComesBackOnADiskAboveItsFloor(t *testing.T) {
	if knownbug.StillFails(t, "a-stranded-node-fills-its-own-disk", `it waits for room on its disk`) {
		return
	}
	c := newChronicle(t)
	c.wantWhole()
	c.Stop(5)
	forgetThePresent(t, c.Region)

	config := c.Configs[5]
	config.FloorBytes = 256
	config.DiskUsage = func(dir string) (vfs.DiskUsage, error) {
		free := 2 * config.FloorBytes
		return vfs.DiskUsage{AvailBytes: free - min(free, bytesUnder(filepath.Join(dir, "store", "copy")))}, nil
	}
	c.Configs[5] = config
	back := c.Start(5)
	nodetest.Eventually(t, "the node to come back", func(context.Context) bool {
		status := back.Consensus()
		if strings.Contains(status.Waiting, "for room") {
			t.Fatalf("it waits %s", status.Waiting)
		}
		return status.Ready && status.SnapshotsReceived > 0
	})
}
