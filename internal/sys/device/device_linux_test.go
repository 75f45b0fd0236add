package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
