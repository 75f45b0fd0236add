package cli

import (
	"os"
	"path/filepath"
	"runtime"

	"kestrelsound.coop/islandline/internal/osfile"
)

// sameDevice reports whether two paths are, or once made would be, on one file system.
func sameDevice(a, b string) bool { return deviceOf(a) == deviceOf(b) }

// onOwnDisk reports whether a path is on one of this computer's own file systems, as it is under an empty mount point.
// The system, the user's home and the office's papers may each have a different one, and /run/media is in memory.
func (s *session) onOwnDisk(path string) bool {
	home, err := os.UserHomeDir()
	return lostAtReboot(path) || sameDevice(path, "/") || sameDevice(path, s.path("charter")) || err == nil && sameDevice(path, home)
}

// lostAtReboot is a variable because the only second file system that tests have for a drive is in memory.
var lostAtReboot = func(path string) bool { return runtime.GOOS == "linux" && inMemory(path) }

func deviceOf(path string) uint64 {
	device, _ := osfile.Device(nearestExisting(path))
	return device
}

// nearestExisting returns a path, or else the directory under which it would be made.
func nearestExisting(path string) string {
	for path, _ = filepath.Abs(path); ; path = filepath.Dir(path) {
		if _, err := os.Stat(path); err == nil || path == filepath.Dir(path) {
			return path
		}
	}
}

// isMountPoint reports whether a directory is the top of another file system than its parent's.
func isMountPoint(dir string) bool {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	return err == nil && !sameDevice(dir, filepath.Dir(dir))
}

// ownerOf returns a file's user, or root if there is no such file.
func ownerOf(path string) uint32 {
	if info, err := os.Stat(path); err == nil {
		return osfile.Owner(info)
	}
	return 0
}
