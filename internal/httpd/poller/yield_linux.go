package poller

import (
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

var yielding struct {
	sync.Mutex
	bell *os.File
}

// Yield lets Go look at the network, which it does only when nothing can run, or else after 10 ms.
// So work that is always ready adds that much to each round trip of all other work, unless it calls
// this. It costs a few system calls. If another caller is yielding, it only lets other goroutines run.
func Yield() {
	y := &yielding
	if !y.TryLock() {
		runtime.Gosched()
		return
	}
	defer y.Unlock()
	if y.bell == nil {
		fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			runtime.Gosched()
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
		rung = true
		return ring(int(fd)) != nil
	})
}
