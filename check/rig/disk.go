package rig

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// Supervise starts the node, and starts it again whenever it ends, as systemd does. It is for
// a node whose disk gives it reason to end.
func (m *Machine) Supervise() (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	var failure *Failure
	m.Doom()
	m.StartDoomed()
	running.Go(func() {
		for failure == nil {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
				failure = Try(m.StartDoomed)
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		running.Wait()
		if failure != nil {
			panic(*failure)
		}
	})
}

// A SmallDisk holds one node's data, and can be filled.
type SmallDisk struct{ dir string }

// MoveToSmallDisk puts a stopped node's data on a disk of 128 MiB.
func (m *Machine) MoveToSmallDisk() SmallDisk {
	disk := SmallDisk{m.Path("disk")}
	Must(os.Mkdir(disk.dir, 0o700))
	Must(syscall.Mount("disk", disk.dir, "tmpfs", 0, "size=128m"))
	Copy(m.Path("data"), disk.dir)
	m.Wipe()
	m.Configure(map[string]any{"data_dir": "disk/data"})
	return disk
}

// Unmount gives up the disk, once nothing uses it.
func (d SmallDisk) Unmount() { _ = syscall.Unmount(d.dir, syscall.MNT_DETACH) }

// Wipe deletes the data of a stopped node.
func (d SmallDisk) Wipe() { Must(os.RemoveAll(d.dir + "/data")) }

// Fill has some other program take all the room but so many bytes.
func (d SmallDisk) Fill(leave int64) {
	clutter, err := os.Create(d.dir + "/clutter")
	Must(err)
	defer clutter.Close()
	var room syscall.Statfs_t
	Must(syscall.Statfs(d.dir, &room))
	block := make([]byte, 1<<20)
	for wanted := int64(room.Bavail)*room.Bsize - leave; wanted > 0; wanted -= int64(len(block)) {
		_, err := clutter.Write(block[:min(wanted, int64(len(block)))])
		if errors.Is(err, syscall.ENOSPC) {
			return
		}
		Must(err)
	}
}

// Clear undoes Fill.
func (d SmallDisk) Clear() { Must(os.RemoveAll(d.dir + "/clutter")) }

// Grow makes the disk eight times as large.
func (d SmallDisk) Grow() { Must(syscall.Mount("disk", d.dir, "tmpfs", syscall.MS_REMOUNT, "size=1g")) }
