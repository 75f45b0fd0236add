package node_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func backUp(t *testing.T, region *nodetest.Region) []byte {
	var made bytes.Buffer
	if err := region.Any().Backup(nodetest.Patience(t), &made); err != nil {
		t.Fatal(err)
	}
	return made.Bytes()
}

func restoreAsFounder(t *testing.T, config node.Config, backup []byte, absent ...charter.NodeID) {
	os.RemoveAll(config.DataDir)
	config.RunDir = "" // An operator's shell is not told where the service keeps its mark.
	if _, _, err := node.RestoreRegion(config, bytes.NewReader(backup), absent...); err != nil {
		t.Fatal(err)
	}
}

// loseAndRestore restores a region from a backup made before account 1 spent its all.
func loseAndRestore(t *testing.T, region *nodetest.Region) (backup []byte) {
	backup = backUp(t, region)
	region.Submit(pay(region, 1, 2, 1000))
	region.StopAll()
	for _, config := range region.Configs {
		restoreAsFounder(t, config, backup)
	}
	region.StartAll()
	return backup
}

func raises(n *node.Node, code string) bool {
	return slices.ContainsFunc(n.Status().Alarms, func(alarm node.Alarm) bool { return alarm.Code == code })
}

func wantFenced(t *testing.T, region *nodetest.Region, n *node.Node) {
	t.Helper()
	wantBalance(t, n, 1, 1000)
	if answer := region.Submit(pay(region, 1, 3, 1000)); !errors.Is(answer.Err, ledger.ErrFenced) {
		t.Errorf("spending the same money again got %+v", answer)
	}
	n.ViewStale(func(view ledger.View) error {
		if !view.Fenced() {
			t.Error("a reader is not told of the fence")
		}
		return nil
	})
	if !raises(n, "fenced") {
		t.Error("no alarm says why")
	}
}

func TestARegionRestoredFromABackupIsFenced(t *testing.T) {
	region := village(t)
	loseAndRestore(t, region)
	wantFenced(t, region, region.Any().Node)
}

// Its log alone would rebuild neither the restored books nor the fence.
func TestANodeThatJoinsARestoredRegionGetsItsBooks(t *testing.T) {
	region := village(t)
	lost := loseAndRestore(t, region)
	region.Stop(3)
	if err := os.RemoveAll(region.Configs[3].DataDir); err != nil {
		t.Fatal(err)
	}
	if err := node.RestoreNode(region.Configs[3], bytes.NewReader(lost)); !node.Foreign(err) {
		t.Errorf("seeding it from a backup of the lost lineage got %v", err)
	}
	region.StartAll()
	wantFenced(t, region, region.Nodes[3])
}

func TestANodeRestoredApartFromTheRestIsShutOut(t *testing.T) {
	for name, differ := range map[string]func(region *nodetest.Region, odd *node.Config, backup *[]byte){
		"from a later backup": func(region *nodetest.Region, _ *node.Config, backup *[]byte) {
			region.Submit(pay(region, 1, 2, 1))
			*backup = backUp(t, region)
		},
		"with other founders": func(region *nodetest.Region, odd *node.Config, _ *[]byte) {
			entry := *odd.Charter.Region(region.ID)
			entry.Nodes = slices.Clone(entry.Nodes)
			entry.Nodes[4] = region.Network.NodeKeys("another founder").Public(6)
			odd.Amendments = [][]byte{region.Network.Sign(odd.Charter.Next(charter.Amendment{Region: &entry}).Draft())}
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			backup := backUp(t, region)
			odd, oddBackup := region.Configs[1], backup
			differ(region, &odd, &oddBackup)
			region.StopAll()
			for _, config := range region.Configs {
				restoreAsFounder(t, config, backup)
			}
			restoreAsFounder(t, odd, oddBackup)
			for id := range region.Configs {
				region.Start(id)
			}
			nodetest.Eventually(t, "both sides say why", func(context.Context) bool {
				return raises(region.Nodes[1], "restored_apart") && raises(region.Nodes[2], "restored_apart")
			})
			region.StopAll()
			for id := charter.NodeID(2); id <= charter.RegionSize; id++ {
				restoreAsFounder(t, region.Configs[id], backup, 1)
				region.Start(id)
			}
			region.Start(1)
			if err := region.Nodes[2].WaitReady(nodetest.Patience(t)); err != nil || region.Nodes[1].Consensus().Ready {
				t.Errorf("the four wait (%v), or the odd one has joined them", err)
			}
		})
	}
}
