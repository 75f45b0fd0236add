package device

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// InMemory reports whether a path is, or once made would be, on a file system that no reboot outlasts.
func InMemory(path string) bool {
	var system unix.Statfs_t
	for path, _ = filepath.Abs(path); unix.Statfs(path, &system) != nil; path = filepath.Dir(path) {
		if path == filepath.Dir(path) {
			return false
		}
	}
	kind := uint32(system.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}

// SameDisk is Same, and also true of two partitions or volumes that share a disk.
func SameDisk(a, b string) bool {
	return Same(a, b) || shareADisk(blockDevice(a), blockDevice(b))
}

// blockDevice returns where the kernel describes the device that holds a path.
func blockDevice(path string) string {
	device := deviceOf(path)
	return fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device))
}

func shareADisk(a, b string) bool {
	others := disksUnder(b)
	return slices.ContainsFunc(disksUnder(a), func(disk string) bool { return slices.Contains(others, disk) })
}

// disksUnder returns the whole disks that a block device is made of, if the kernel tells.
func disksUnder(device string) (disks []string) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	parts, _ := filepath.Glob(filepath.Join(device, "slaves", "*"))
	if len(parts) == 0 {
		return []string{device}
	}
	for _, part := range parts {
		disks = append(disks, disksUnder(part)...)
	}
	return disks
}

// IsEncrypted reports whether all that holds a path lies on dm-crypt, as under LUKS.
func IsEncrypted(path string) bool { return liesOnCrypt(blockDevice(path)) }

func liesOnCrypt(device string) bool {
	if uuid, _ := os.ReadFile(filepath.Join(device, "dm", "uuid")); bytes.HasPrefix(uuid, []byte("CRYPT-")) {
		return true
	}
	parts, _ := filepath.Glob(filepath.Join(device, "slaves", "*"))
	return len(parts) > 0 && !slices.ContainsFunc(parts, func(part string) bool { return !liesOnCrypt(part) })
}

// Identity tells a directory from one that takes its place, even a copy, and outlasts a remount.
// It is the time of its making, or else its inode's number, which some file systems draw afresh at each mount.
func Identity(dir string) (string, error) {
	var born unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &born) == nil && born.Mask&unix.STATX_BTIME != 0 && born.Btime.Sec != 0 {
		return fmt.Sprintf("%d.%09d", born.Btime.Sec, born.Btime.Nsec), nil
	}
	var found unix.Stat_t
	err := unix.Stat(dir, &found)
	return fmt.Sprint(found.Ino), err
}
