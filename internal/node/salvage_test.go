package node_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/internal/store"
)

// withBadSector makes the first sector of a file unreadable.
func withBadSector(config node.Config, path string) node.Config {
	return config.On(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == path {
			return syscall.EIO
		}
		return nil
	})))
}

func TestRotInOldHistoryDoesNotKeepTheNewestPaymentsFromASalvage(t *testing.T) {
	c := newChronicle(t)
	c.wantWhole()
	last := pay(c.Region, 3, 2, 1)
	c.Submit(last)
	survivor := c.Nodes[1]
	c.read(survivor)
	applied := survivor.Store.Applied().Index
	labels := survivor.Store.Volumes()
	c.StopAll()
	volume := func(number int) string {
		return filepath.Join(c.Configs[1].DataDir, "store", "volumes", labels[number-1].File().Name)
	}
	file, err := os.OpenFile(volume(1), os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte("rot"), 100)
	}
	if err := errors.Join(err, file.Close(), os.Truncate(volume(3), 100)); err != nil {
		t.Fatal(err)
	}

	var salvaged bytes.Buffer
	if _, err := node.Salvage(withBadSector(c.Configs[1], volume(4)), t.TempDir(), node.WholeLog, &salvaged); err != nil {
		t.Fatal(err)
	}
	info, err := store.VerifySnapshot(bytes.NewReader(salvaged.Bytes()))
	if err != nil || info.Position.Index < applied || !slices.Equal(info.Lacks, []uint64{1, 3, 4}) {
		t.Fatalf("the node had applied entry %d. Its salvage is at %d, and lacks volumes %v (%v)", applied, info.Position.Index, info.Lacks, err)
	}
	if _, err := os.Stat(volume(1)); err != nil {
		t.Errorf("the disk has lost its rotten volume: %v", err)
	}
	for _, config := range c.Configs {
		restoreAsFounder(t, config, salvaged.Bytes())
	}
	c.StartAll()
	if answer := c.Submit(last); !answer.Replayed {
		t.Errorf("the last payment, sent again, got %+v", answer)
	}
}

func TestASalvageWarnsOfAnUnreadableSectorInTheLog(t *testing.T) {
	region := village(t)
	region.Stop(1)
	region.Start(1) // Each start begins a segment.
	region.StopAll()
	config := region.Configs[1]
	segments, _ := filepath.Glob(filepath.Join(config.DataDir, "log", "*.log"))
	for config, want := range map[*node.Config]bool{&config: false, new(withBadSector(config, segments[0])): true} {
		replayed, err := node.Salvage(*config, t.TempDir(), node.WholeLog, io.Discard)
		if err != nil || replayed.Incomplete != want {
			t.Errorf("with a bad sector: %t. It says %+v, %v", want, replayed, err)
		}
	}
}

// Nothing in what is left of such a log shows that there was more.
func TestASalvageOfALogThatHasLostItsEndNeverPassesForWhole(t *testing.T) {
	harms := map[string]func(string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 27) },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			region.StopAll()
			region.StartAll() // Each start begins a segment.
			region.Submit(pay(region, 1, 2, 1))
			region.StopAll()
			config := region.Configs[1]
			segments, _ := filepath.Glob(filepath.Join(config.DataDir, "log", "*.log"))
			if err := harm(segments[len(segments)-1]); err != nil {
				t.Fatal(err)
			}
			marks := filesIn(t, config.RunDir)
			if replayed, err := node.Salvage(config, t.TempDir(), node.WholeLog, io.Discard); err != nil || !replayed.Incomplete {
				t.Errorf("with its mark, it says %+v, %v", replayed, err)
			}
			if !maps.Equal(marks, filesIn(t, config.RunDir)) {
				t.Error("the mark was changed")
			}
			config.RunDir = filepath.Join(t.TempDir(), "gone")
			if replayed, err := node.Salvage(config, t.TempDir(), node.WholeLog, io.Discard); err != nil || !replayed.Unproved {
				t.Errorf("after a power cut, it says %+v, %v", replayed, err)
			}
			if replayed, err := node.Salvage(region.Configs[2], t.TempDir(), node.WholeLog, io.Discard); err != nil || replayed.Incomplete {
				t.Errorf("a sound disk says %+v, %v", replayed, err)
			}
		})
	}
}

// A killer is a backup that leaves a node's data as a power cut would, when it is first read.
type killer struct {
	data, left string
}

func (k killer) Read([]byte) (int, error) {
	names, _ := filepath.Glob(filepath.Join(k.data, "restoring*"))
	return 0, errors.Join(io.ErrUnexpectedEOF, os.CopyFS(filepath.Join(k.left, filepath.Base(names[0])), os.DirFS(names[0])))
}

func TestARestoreWithTheLogClearsAwayOneThatWasCutShort(t *testing.T) {
	region := village(t)
	backup := backUp(t, region)
	region.StopAll()
	config := region.Configs[1]
	cut := killer{config.DataDir, t.TempDir()}
	if node.RestoreWithLog(config, cut) == nil {
		t.Fatal("it restored nothing")
	}
	if err := errors.Join(os.CopyFS(cut.data, os.DirFS(cut.left)), node.RestoreWithLog(config, bytes.NewReader(backup))); err != nil {
		t.Fatal(err)
	}
	names, _ := vfs.Default.List(config.DataDir)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "restoring") }) {
		t.Errorf("its data holds %v", names)
	}
}

func TestALedgerThatDiffersFromTheOthersIsNotSalvaged(t *testing.T) {
	region := village(t)
	changeBuild(region, 3)
	plant(t, region, 3, pay(region, 1, 2, 1))
	awaitState(t, region.Nodes[3], agreement.Outvoted)
	region.Stop(3)
	if _, err := node.Salvage(region.Configs[3], t.TempDir(), node.WholeLog, io.Discard); err == nil || !strings.Contains(err.Error(), "differed") {
		t.Errorf("the salvage of an outvoted ledger ends with %v", err)
	}
}
