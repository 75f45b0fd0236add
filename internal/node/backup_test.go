package node_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// loseAndRestore restores a region from a backup made before account 1 spent its all.
func loseAndRestore(t *testing.T, region *nodetest.Region) (backup []byte) {
	var made bytes.Buffer
	if err := region.Any().Backup(nodetest.Patience(t), &made); err != nil {
		t.Fatal(err)
	}
	region.Submit(pay(region, 1, 2, 1000))
	region.StopAll()
	for _, config := range region.Configs {
		os.RemoveAll(config.DataDir)
		config.RunDir = "" // An operator's shell is not told where the service keeps its mark.
		if _, err := node.RestoreRegion(config, bytes.NewReader(made.Bytes())); err != nil {
			t.Fatal(err)
		}
	}
	region.StartAll()
	return made.Bytes()
}

func wantFenced(t *testing.T, region *nodetest.Region, n *node.Node) {
	t.Helper()
	wantBalance(t, n, 1, 1000)
	if answer := region.Submit(pay(region, 1, 3, 1000)); !errors.Is(answer.Err, ledger.ErrFenced) {
		t.Errorf("spending the same money again got %+v", answer)
	}
	if !slices.ContainsFunc(n.Status().Alarms, func(alarm node.Alarm) bool { return alarm.Code == "fenced" }) {
		t.Error("no alarm says why")
	}
}

func TestARegionRestoredFromABackupIsFenced(t *testing.T) {
	region := village(t)
	loseAndRestore(t, region)
	wantFenced(t, region, region.Any())
}

// Its log alone would rebuild neither the restored books nor the fence.
func TestANodeThatJoinsARestoredRegionGetsItsBooks(t *testing.T) {
	for name, fill := range map[string]func(node.Config, io.Reader) error{
		"empty":                         func(node.Config, io.Reader) error { return nil },
		"with a backup of the lost log": node.RestoreNode,
	} {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			backup := loseAndRestore(t, region)
			region.Stop(3)
			if err := errors.Join(os.RemoveAll(region.Configs[3].DataDir), fill(region.Configs[3], bytes.NewReader(backup))); err != nil {
				t.Fatal(err)
			}
			region.StartAll()
			wantFenced(t, region, region.Nodes[3])
		})
	}
}
