package localnet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Chill takes from a stopped node what a reboot would: the mark that it keeps in
// memory, and its files' pages in the kernel's cache. Unlike a power cut it loses no write.
func (n *Node) Chill() error {
	err := filepath.WalkDir(n.DataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
	return errors.Join(err, os.RemoveAll(n.RunDir()))
}
