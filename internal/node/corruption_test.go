package node_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// agedVillage has history that has left the nodes' logs and caches. Its nodes patch no damage.
func agedVillage(t *testing.T) (region *nodetest.Region, oldRow []byte) {
	region = village(t)
	region.StopAll()
	for id, config := range region.Configs {
		config.LogBytes = 16 << 10
		config.VolumeBytes = 1
		region.Configs[id] = config.WithoutPatches()
	}
	region.StartAll()
	// The hash of a slice's header is kept in a row that no restart reads.
	away := nodetest.Found(t, region.Network, 2)
	away.Populate(1, 1000)
	away.Do(1, order.Pay{To: charter.Address{Region: 1, Account: 3}, Amount: 1}, away.Member(1))
	carry(t, away, region, certificate.Exports)
	away.StopAll()
	for range 40 {
		var payments []*order.Signed
		for range 20 {
			payments = append(payments, pay(region, 1, 2, 1))
		}
		region.DoAll(payments...)
	}
	for _, n := range region.Nodes {
		wantBalance(t, n, 1, 200)
	}
	awaitSeal(t, region)
	err := region.Any().Store.View(func(view *store.View) error {
		hash := sha256.Sum256(certificate.HeaderBytes(view.Archived(0)))
		oldRow = hash[:]
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	region.StopAll()
	region.StartAll()
	return region, oldRow
}

// corruption flips a bit in a running node's rows.
func rot(t *testing.T, config node.Config, row []byte) {
	// A compaction may move the row between the listing of the tables and their reading.
	nodetest.Eventually(t, "a table that holds the old row", func(context.Context) bool { return rotIfFound(t, config, row) })
}

func rotIfFound(t *testing.T, config node.Config, row []byte) bool {
	tables, _ := filepath.Glob(filepath.Join(config.DataDir, "store", "*.sst"))
	for _, path := range tables {
		content, _ := os.ReadFile(path)
		at := bytes.Index(content, row)
		if at < 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, os.ErrNotExist) {
			return false
		}
		if err == nil {
			_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		return true
	}
	return false
}

// Whichever of the three leads meets its corruption in making a snapshot. Had each then
// given up its store, two would be left, and no region.
func TestRotOnThreeNodesIsMendedOneAtATimeBesideAnEmptiedOne(t *testing.T) {
	region, oldRow := agedVillage(t)
	leader := region.Leader()
	ids := slices.DeleteFunc([]charter.NodeID{1, 2, 3, 4, 5}, func(id charter.NodeID) bool { return id == leader })
	rotten, emptied := []charter.NodeID{leader, ids[0], ids[1]}, ids[2]
	region.Stop(emptied)
	for _, id := range rotten {
		rot(t, region.Configs[id], oldRow)
	}
	for _, id := range rotten[1:] {
		if err := region.Nodes[id].Store.Scrub(t.Context(), 1<<30); !errors.Is(err, store.ErrCorrupt) || !warns(region.Nodes[id], "store_damaged", "") {
			t.Fatalf("the scrub of node %d returned %v", id, err)
		}
		if region.Nodes[id].CanSpareStore(nodetest.Patience(t)) {
			t.Fatalf("node %d would give up its store while another is down", id)
		}
	}
	if err := node.WriteBackup(region.Nodes[leader].Store, io.Discard); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("the leader's snapshot returned %v", err)
	}
	if err := os.RemoveAll(region.Configs[emptied].DataDir); err != nil {
		t.Fatal(err)
	}
	region.Start(emptied)

	repaired := 0
	nodetest.Eventually(t, "all three to be mended", func(context.Context) bool {
		for id, n := range region.Nodes {
			if n.Err() == nil {
				continue
			}
			for _, other := range region.Nodes {
				if other != n && (other.Err() != nil || other.Consensus().Trust != consensus.Clean) {
					t.Fatalf("node %d gave up its store while node %d had none", id, other.ID())
				}
			}
			awaitStop(t, region, n)
			region.Start(id)
			repaired++
			break
		}
		return repaired == len(rotten)
	})
	region.StartAll()
	for id, n := range region.Nodes {
		wantBalance(t, n, 1, 200)
		if err := n.Store.Scrub(t.Context(), 1<<30); err != nil {
			t.Errorf("node %d: %v", id, err)
		}
	}
	// The corruption cost none of them its history.
	for _, id := range rotten {
		nodetest.Eventually(t, "every volume", func(context.Context) bool { return !region.Nodes[id].Incomplete() })
		dir, first := region.Configs[id].DataDir, "store/volumes/00000001.vol"
		aside, _ := filepath.Glob(filepath.Join(dir, "set-aside-*", first))
		old, _ := os.Stat(aside[0])
		if now, _ := os.Stat(filepath.Join(dir, first)); !os.SameFile(old, now) {
			t.Errorf("node %d has fetched a volume that it had", id)
		}
	}
}

func TestWithRotOnEveryNodeNoneGivesUpItsStore(t *testing.T) {
	region, oldRow := agedVillage(t)
	for _, config := range region.Configs {
		rot(t, config, oldRow)
	}
	first := region.Nodes[1]
	if region.Leader() == 1 {
		first = region.Nodes[2]
	}
	if err := nodetest.Patient(first).Backup(nodetest.Patience(t), io.Discard); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("the backup returned %v", err)
	}
	// The others have not noticed theirs, until they are asked.
	nodetest.Eventually(t, "all to find their rot", func(ctx context.Context) bool {
		found := true
		for id, n := range region.Nodes {
			if n.Store.Damage() == nil {
				found = false
			} else if n.CanSpareStore(ctx) {
				t.Fatalf("node %d would give up its store", id)
			}
		}
		return found
	})
	region.Do(2, order.Pay{To: charter.Address{Region: 1, Account: 3}, Amount: 1}, region.Member(2))
}

func TestThreeStoresThatAreCorruptAtARestartAreMendedFromTheOthers(t *testing.T) {
	region, _ := agedVillage(t)
	for _, n := range region.Nodes {
		wantBalance(t, n, 1, 200)
	}
	// The sound nodes stop last, when the rest can no longer commit anything without them.
	for id := range charter.NodeID(5) {
		region.Stop(id + 1)
	}
	for _, id := range []charter.NodeID{1, 2, 3} {
		tables, _ := filepath.Glob(filepath.Join(region.Configs[id].DataDir, "store", "*.sst"))
		for _, table := range tables {
			if err := os.WriteFile(table, []byte("rot"), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	region.StartAll()
	for id, n := range region.Nodes {
		wantBalance(t, n, 1, 200)
		if warns(n, "store_set_aside", "") != (id <= 3) {
			t.Errorf("the alarms of node %d are %v", id, n.Status().Alarms)
		}
	}
}

func TestANodeThatKnowsOfDamageSendsABackupElsewhereBeforeItBegins(t *testing.T) {
	region, oldRow := agedVillage(t)
	region.Stop(5) // So the damaged node keeps its store.
	rot(t, region.Configs[2], oldRow)
	damaged := region.Nodes[2]
	nodetest.Eventually(t, "a backup to meet the rot", func(ctx context.Context) bool {
		return errors.Is(damaged.Backup(ctx, io.Discard), store.ErrCorrupt)
	})
	var sent bytes.Buffer
	if err := damaged.Backup(nodetest.Patience(t), &sent); !errors.Is(err, replica.ErrBusy) || sent.Len() > 0 {
		t.Errorf("the next backup sent %d bytes, and returned %v", sent.Len(), err)
	}
}
