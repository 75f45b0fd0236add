package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/internal/node"
)

func TestPartitionsAndVolumesOfOneDiskAreNoSecondDevice(t *testing.T) {
	block := t.TempDir()
	in := func(name string) string { return filepath.Join(block, name) }
	var err error
	for _, partition := range []string{"sda/sda1", "sda/sda2", "sdb/sdb1"} {
		err = errors.Join(err, os.MkdirAll(in(partition), 0o700), os.WriteFile(in(partition+"/partition"), nil, 0o600))
	}
	err = errors.Join(err, os.MkdirAll(in("dm-0/slaves"), 0o700), os.Symlink(in("sda/sda2"), in("dm-0/slaves/sda2")))
	if err != nil {
		t.Fatal(err)
	}
	for other, want := range map[string]bool{"sda/sda2": true, "dm-0": true, "sdb/sdb1": false, "unknown": false} {
		if got := shareADisk(in("sda/sda1"), in(other)); got != want {
			t.Errorf("sda1 shares a disk with %s: %t", other, got)
		}
	}
}

// /proc stands for any file system that is mounted, is not the data's, and is not memory.
func TestAMarkIsKeptOnlyOnAMountedSecondDeviceOrInMemory(t *testing.T) {
	for name, story := range map[string]struct {
		config node.Config
		kept   bool
	}{
		"a mounted device":                         {node.Config{MarkDir: "/proc"}, true},
		"a mount point on another partition, bare": {node.Config{MarkDir: "/proc/self"}, false},
		"a mount point that is missing":            {node.Config{MarkDir: "/proc/missing"}, false},
		"the data's own device":                    {node.Config{MarkDir: "/proc", DataDir: "/proc/data"}, false},
		"a run directory in memory":                {node.Config{RunDir: "/dev/shm/not/yet/made"}, true},
		"a run directory elsewhere":                {node.Config{RunDir: "/proc/run"}, false},
	} {
		config := story.config
		dropUnsoundMarks(&config)
		if kept := config.MarkDir+config.RunDir != ""; kept != story.kept || kept != (config.MarkErr == nil) {
			t.Errorf("with %s, the mark is kept: %t (%v)", name, kept, config.MarkErr)
		}
	}
}

func TestAVolumeIsEncryptedOnlyIfAllThatItLiesOnIs(t *testing.T) {
	block := t.TempDir()
	in := func(name string) string { return filepath.Join(block, name) }
	var err error
	for _, dir := range []string{"luks/dm", "plain", "whole/slaves", "half/slaves"} {
		err = errors.Join(err, os.MkdirAll(in(dir), 0o700))
	}
	err = errors.Join(err, os.WriteFile(in("luks/dm/uuid"), []byte("CRYPT-LUKS2-1f"), 0o600), os.Symlink(in("luks"), in("whole/slaves/a")),
		os.Symlink(in("luks"), in("half/slaves/a")), os.Symlink(in("plain"), in("half/slaves/b")))
	if err != nil {
		t.Fatal(err)
	}
	for device, want := range map[string]bool{"luks": true, "whole": true, "half": false, "plain": false, "unknown": false} {
		if got := liesOnCrypt(in(device)); got != want {
			t.Errorf("%s is encrypted: %t", device, got)
		}
	}
}
