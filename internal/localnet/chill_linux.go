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
func (n *Node) Chill() error { return errors.Join(n.EvictFiles(), os.RemoveAll(n.RunDir())) }

// EvictFiles takes the node's files from the kernel's cache. The node may be running.
func (n *Node) EvictFiles() error {
	return filepath.WalkDir(n.DataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.Type().IsRegular() {
			return nil
		}
		var file *os.File
		if err == nil {
			file, err = os.Open(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // The node has just deleted it.
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}
