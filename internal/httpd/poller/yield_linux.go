package poller

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// yieldEvery makes the few system calls of a yield a small part of the work between two.
const yieldEvery = time.Millisecond

var yielding struct {
	sync.Mutex
	bell *os.File
	last time.Time
}

// Yield lets Go look at the network, which it does only when nothing can run, or else after 10 ms.
// So work that is always ready adds that much to each round trip of all other work, unless it calls
// this. It returns at once if another caller is yielding, or has just done so.
func Yield() {
	y := &yielding
	if !y.TryLock() {
		return
	}
	defer y.Unlock()
	if time.Since(y.last) < yieldEvery {
		return
	}
	if y.bell == nil {
		fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return
		}
		y.bell = os.NewFile(uintptr(fd), "yield")
	}
	raw, _ := y.bell.SyscallConn() // It is never closed.
	rung := false
	_ = raw.Read(func(fd uintptr) (over bool) { // It is called again when Go has heard the bell.
		if rung {
			return true
		}
		_, err := unix.Write(int(fd), []byte{1, 0, 0, 0, 0, 0, 0, 0})
		rung = true
		return err != nil
	})
	y.last = time.Now()
}
