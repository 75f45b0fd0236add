// Package device tells what kind of storage holds a path: which file system and disk, and
// whether that is in memory or encrypted.
package device

import (
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// Same reports whether two paths are, or once made would be, on one file system.
func Same(a, b string) bool { return deviceOf(a) == deviceOf(b) }

func deviceOf(path string) uint64 {
	device, _ := osfile.Device(NearestExisting(path))
	return device
}

// NearestExisting returns a path, or else the directory under which it would be made.
func NearestExisting(path string) string {
	for path, _ = filepath.Abs(path); ; path = filepath.Dir(path) {
		if _, err := os.Stat(path); err == nil || path == filepath.Dir(path) {
			return path
		}
	}
}

// IsMountPoint reports whether a directory is the top of another file system than its parent's.
func IsMountPoint(dir string) bool {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	return err == nil && !Same(dir, filepath.Dir(dir))
}
