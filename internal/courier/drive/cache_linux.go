package drive

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCache has the kernel forget what it holds of a synced file.
func dropCache(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice.
		file.Close()
	}
}
