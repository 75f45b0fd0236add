package node_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/node"
)

// None of these disks has a store that was ever flushed, so only the log says whose it is.
func TestAnothersDiskIsRefusedUntouchedUntilAnOperatorSetsItAside(t *testing.T) {
	region := village(t)
	wantBalance(t, region.Nodes[3], 1, 1000)
	own := region.Configs[3]
	for name, change := range map[string]func(*node.Config){
		"another network":  func(c *node.Config) { c.Charter = chartertest.New("a trial", 1).Charter },
		"another region":   func(c *node.Config) { c.Region = 2 },
		"another node":     func(c *node.Config) { c.ID = 4 },
		"another founding": func(*node.Config) {},
	} {
		region.Stop(3)
		other := own
		other.HomeDir = t.TempDir()
		change(&other)
		if err := errors.Join(os.RemoveAll(own.DataDir), node.Found(other)); err != nil {
			t.Fatal(err)
		}
		before := filesIn(t, own.DataDir)
		if _, err := node.Open(own); !node.Foreign(err) || !maps.Equal(before, filesIn(t, own.DataDir)) {
			t.Fatalf("the disk of %s got %v, or was changed", name, err)
		}

		aside, err := node.Rejoin(own, 0, true)
		if err != nil || filepath.Dir(aside) != own.DataDir || !maps.Equal(before, filesIn(t, aside)) {
			t.Fatalf("the disk of %s is not whole in %q: %v", name, aside, err)
		}
		region.StartAll()
		wantBalance(t, region.Nodes[3], 1, 1000)
	}
}

func TestRejoiningKeepsANodesOwnDisk(t *testing.T) {
	region := village(t)
	config, clusterID := region.Configs[3], region.Nodes[3].Consensus().ClusterID
	if _, err := node.Rejoin(config, clusterID+2, true); err == nil {
		t.Fatal("a running node was given another lineage")
	}
	region.Stop(3)

	// Its home has come from a backup that is older than the cluster id.
	config.HomeDir = t.TempDir()
	if _, err := node.Open(config); !node.Foreign(err) {
		t.Fatalf("a disk that nothing ties to the node got %v", err)
	}
	if aside, err := node.Rejoin(config, clusterID, true); aside != "" || err != nil {
		t.Fatalf("it set aside %q: %v", aside, err)
	}
	region.Configs[3] = config
	region.StartAll()
}
