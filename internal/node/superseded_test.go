package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// strand stops node 5 until the logs no longer reach it. Its disk is then exhausted by any part
// of a copy, for as long as its stale store is there, and until the test makes room.
func strand(t *testing.T) (c *chronicle, stale string, roomy *atomic.Bool) {
	c, roomy = newChronicle(t), new(atomic.Bool)
	c.wantWhole()
	c.StopAll()
	for id, config := range c.Configs {
		config.VolumeBytes = 0 // So that the open one has pages.
		c.Configs[id] = config
	}
	c.StartAll()
	write := func() {
		c.Do(1, order.Pay{To: charter.Address{Region: c.ID, Account: 2}, Amount: 1, Memo: rand.Text() + rand.Text()}, c.Member(1))
		c.Submit(pay(c.Region, 2, 1, 1))
	}
	for range 100 {
		write()
	}
	nodetest.CatchUp(t, c.Nodes[5])
	config := c.Configs[5]
	c.Stop(5)
	for range 300 {
		write()
	}
	for id, n := range c.Nodes {
		nodetest.Eventually(t, "the log to be trimmed", func(context.Context) bool {
			write()
			return n.Consensus().LogBytes < 3*c.Configs[id].LogBytes
		})
	}
	c.lines = c.read(c.Any().Node)

	stale = filepath.Join(config.DataDir, "store", "stale")
	if err := os.Mkdir(stale, 0o700); err != nil {
		t.Fatal(err)
	}
	config.FloorBytes = 256
	config.DiskUsage = func(dir string) (vfs.DiskUsage, error) {
		if _, err := os.Stat(stale); err != nil || roomy.Load() {
			return vfs.DiskUsage{AvailBytes: 2 * config.FloorBytes}, nil
		}
		free := 2 * config.FloorBytes
		return vfs.DiskUsage{AvailBytes: free - min(free, bytesUnder(filepath.Join(dir, "store", "copy")))}, nil
	}
	c.Configs[5] = config
	return c, stale, roomy
}

func TestAStrandedNodeGivesUpAHotStateThatThreeOthersHoldToMakeRoomForACopy(t *testing.T) {
	c, _, _ := strand(t)
	volumes := filepath.Join(c.Configs[5].DataDir, "store", "*", "*.vol")
	held, _ := filepath.Glob(volumes)
	first, err := os.Stat(held[0])
	if err != nil {
		t.Fatal(err)
	}
	back := c.Start(5)
	nodetest.Eventually(t, "the node to give up its store", func(context.Context) bool { return back.Err() != nil })
	delete(c.Nodes, 5)
	if err := back.Close(); !errors.Is(err, node.ErrOpenAgain) {
		t.Fatal(err)
	}
	c.StartAll()
	c.wantWhole()
	if now, err := os.Stat(held[0]); err != nil || !os.SameFile(first, now) || !now.ModTime().Equal(first.ModTime()) {
		t.Errorf("it has not kept its closed volume: %v", err)
	}
	if back = c.Nodes[5]; raises(back, "store_set_aside") {
		t.Errorf("it needs an operator: %v", back.Status().Alarms)
	}
	c.Stop(5)
	c.StartAll()
	c.wantWhole()
}

func TestAStrandedNodeKeepsAHotStateThatOnlyTwoOthersAreKnownToHold(t *testing.T) {
	c, stale, roomy := strand(t)
	c.Stop(3)
	c.Stop(4)
	back := c.Start(5)
	nodetest.Eventually(t, "the node to wait for room", func(context.Context) bool {
		own, _ := back.Rooms()
		return back.Err() != nil || own == consensus.Exhausted
	})
	roomy.Store(true)
	c.wantWhole()
	if _, err := os.Stat(stale); err != nil {
		t.Errorf("it has given up its store: %v", err)
	}
}
