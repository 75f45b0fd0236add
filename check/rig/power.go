package rig

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A volatileDisk is an ext4 file system on a loop device, which loses what was not synced when its power is cut.
type volatileDisk struct{ image, dir string }

// MoveToVolatileDisks puts a stopped node's home on one, and its mark device on another.
func (m *Machine) MoveToVolatileDisks() {
	dirs := []string{m.Path()}
	if m.HasMarkDevice() {
		dirs = append(dirs, m.Path("mark"))
	}
	for _, dir := range dirs {
		m.disks = append(m.disks, m.Region.Network.moveToVolatileDisk(dir))
	}
}

func (n *Network) moveToVolatileDisk(dir string) volatileDisk {
	disk := volatileDisk{n.NewFile("disk"), dir}
	system("mkfs.ext4", "-q", "-b", "4096", "-d", dir, disk.image, "1G")
	Must(os.RemoveAll(dir))
	Must(os.Mkdir(dir, 0o700))
	disk.mount()
	Must(os.Chmod(dir, 0o700))
	system("sync", "--file-system", dir)
	return disk
}

// NewStick mounts an empty volatile disk. Pull takes it out with no warning, and puts it back. It must be released.
func (n *Network) NewStick() (dir string, pull, release func()) {
	dir = n.NewFile("stick")
	Must(os.Mkdir(dir, 0o700))
	disk := n.moveToVolatileDisk(dir)
	return dir, func() { loseUnsyncedWrites(disk) }, disk.release
}

// LoseUnsyncedWrites cuts the power of the volatile disks of a node that has ended, and brings them back.
func (m *Machine) LoseUnsyncedWrites() { loseUnsyncedWrites(m.disks...) }

func loseUnsyncedWrites(disks ...volatileDisk) {
	canary := disks[0].dir + "/unsynced"
	Must(os.WriteFile(canary, []byte("written, and never synced"), 0o600))
	for _, disk := range slices.Backward(disks) {
		disk.cutPower()
	}
	for _, disk := range disks {
		disk.mount()
	}
	if kept, _ := os.ReadFile(canary); len(kept) > 0 && kept[0] != 0 {
		Fail("a power cut here loses nothing, so it tries nothing")
	}
}

func (m *Machine) releaseDisks() {
	for _, disk := range slices.Backward(m.disks) {
		disk.release()
	}
}

func (d volatileDisk) release() {
	_ = unix.Unmount(d.dir, unix.MNT_DETACH) // A failure may have left it unmounted.
}

// mount replays the disk's journal. The options stop ext4 from saving, out of kindness, what nobody synced.
func (d volatileDisk) mount() {
	system("mount", "-o", "loop,noauto_da_alloc,commit=600", d.image, d.dir)
}

// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, and the major number of loop devices.
const (
	shutDown     = 0x8004587d
	flushNothing = 2
	loopDevices  = 7
)

// cutPower drops every write that has not reached the device, and unmounts it.
func (d volatileDisk) cutPower() {
	root, err := os.Open(d.dir)
	Must(err)
	var here, above unix.Stat_t
	Must(errors.Join(unix.Fstat(int(root.Fd()), &here), unix.Stat(d.dir+"/..", &above)))
	if here.Dev == above.Dev || unix.Major(here.Dev) != loopDevices {
		Fail("%s is not mounted, and the disk beneath it is not ours to shut down", d.dir)
	}
	Must(errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutDown, flushNothing), root.Close()))
	// A process that the rig is just starting holds a copy of that descriptor for a moment.
	if !Within(10*time.Second, func() bool { return unix.Unmount(d.dir, 0) == nil }) {
		Fail("%s cannot be unmounted", d.dir)
	}
}

func system(name string, args ...string) {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		Fail("%s: %v: %s", name, err, output)
	}
}
