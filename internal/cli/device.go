package cli

import (
	"os"
	"runtime"

	"kestrelsound.coop/islandline/internal/sys/device"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// onOwnDisk reports whether a path is on one of this computer's own file systems, as it is under an empty mount point.
// The system, the user's home and the office's papers may each have a different one, and /run/media is in memory.
func (s *session) onOwnDisk(path string) bool {
	home, err := os.UserHomeDir()
	return lostAtReboot(path) || device.Same(path, "/") || device.Same(path, s.path("charter")) || err == nil && device.Same(path, home)
}

// lostAtReboot is a variable because the only second file system that tests have for a drive is in memory.
var lostAtReboot = func(path string) bool { return runtime.GOOS == "linux" && device.InMemory(path) }

// ownerOf returns a file's user, or root if there is no such file.
func ownerOf(path string) uint32 {
	if info, err := os.Stat(path); err == nil {
		return osfile.Owner(info)
	}
	return 0
}
