package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// nightly makes a backup in a new directory, and returns it as a restore would read it.
func nightly(t *testing.T, from *node.Node) (snapshot []byte, lacks []uint64) {
	t.Helper()
	secret, _ := backup.NewKey()
	key, _ := backup.ParseKey(secret)
	added, err := backup.Dir{FS: vfs.NewMem(), Path: "/nightly", Key: key}.Add(func(held store.Held) (io.ReadCloser, error) {
		var increment bytes.Buffer
		nodetest.Eventually(t, "a backup", func(ctx context.Context) bool {
			increment.Reset()
			return from.BackupIncrement(ctx, &increment, held) == nil
		})
		return io.NopCloser(&increment), nil
	}, nil)
	if err == nil {
		snapshot, err = io.ReadAll(added.Whole())
	}
	if err != nil {
		t.Fatal(err)
	}
	return snapshot, added.Lacks
}

func TestARegionThatHasLostVolumesForGoodIsStillBackedUp(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	c.StopAll()
	for _, config := range c.Configs {
		volumes := filepath.Join(config.DataDir, "store", "volumes")
		file, err := os.OpenFile(filepath.Join(volumes, "00000003.vol"), os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteAt([]byte("rot"), 100)
		}
		if err := errors.Join(err, file.Close(), os.Remove(filepath.Join(volumes, "00000002.vol"))); err != nil {
			t.Fatal(err)
		}
	}
	c.StartAll()
	for _, n := range c.Nodes {
		if err := n.Store.ScrubVolume(t.Context(), 3, 1<<30); !errors.Is(err, store.ErrCorrupt) {
			t.Fatalf("a scrub returned %v", err)
		}
	}

	// First one volume is missing and one corrupt everywhere. Then the region has been restored without them.
	for range 2 {
		snapshot, lacks := nightly(t, c.Any().Node)
		if !slices.Equal(lacks, []uint64{2, 3}) {
			t.Fatalf("the backup lacks volumes %v", lacks)
		}
		c.StopAll()
		for _, config := range c.Configs {
			restoreAsFounder(t, config, snapshot)
		}
		c.StartAll()
		wantBalance(t, c.Any().Node, 3, 999)
	}
}

func TestANodeThatLacksAVolumeWhichItsPeersHaveSendsABackupToThem(t *testing.T) {
	region := withTinyVolumes(village(t))
	region.Submit(pay(region, 1, 2, 300))
	awaitSeal(t, region)
	bare := region.Nodes[1]
	region.LoseVolumes(1)
	var sent bytes.Buffer
	if err := bare.BackupIncrement(nodetest.Patience(t), &sent, nil); !errors.Is(err, replica.ErrBusy) || sent.Len() > 0 {
		t.Errorf("it sent %d bytes, and returned %v", sent.Len(), err)
	}
}

func TestAVolumeIsNotCalledLostWhileItsOnlyHolderIsBrieflyAway(t *testing.T) {
	region := withTinyVolumes(village(t))
	region.Submit(pay(region, 1, 2, 300))
	awaitSeal(t, region)
	const holder = 5
	for id := range region.Nodes {
		if id != holder {
			region.LoseVolumes(id)
		}
	}
	region.Stop(holder)
	region.Submit(pay(region, 1, 2, 1)) // The four have a leader.

	brief, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var sent bytes.Buffer
	if err := region.Nodes[1].BackupIncrement(brief, &sent, nil); !errors.Is(err, replica.ErrBusy) || sent.Len() > 0 {
		t.Errorf("it sent %d bytes, and returned %v", sent.Len(), err)
	}
}
