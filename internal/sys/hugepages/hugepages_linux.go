package hugepages

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugeBytes = 2 << 20
	// A page is gathered in a third of a millisecond. The rest after it is restsPerWork times as long.
	restsPerWork = 20
	// One that takes over slow had to be fetched by a hypervisor, or made room for, and may have held up the process.
	slow          = 5 * time.Millisecond
	restAfterSlow = time.Minute
	betweenRounds = 2 * time.Second
)

// Gather runs until ctx ends.
func Gather(ctx context.Context, isWanted func() bool) {
	for rest(ctx, betweenRounds) {
		if !isWanted() {
			continue
		}
		for _, address := range candidates() {
			if !isResident(address) {
				continue
			}
			began := time.Now()
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugeBytes, unix.MADV_COLLAPSE)
			took := time.Since(began)
			if took > 50*time.Microsecond {
				f, _ := os.OpenFile(fmt.Sprint(os.TempDir(), "/collapses.", os.Getpid()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
				fmt.Fprintln(f, took.Microseconds(), int(errno))
				f.Close()
				if !rest(ctx, restsPerWork*min(took, time.Millisecond)/2) {
					return
				}
			}
		}
	}
}

func rest(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func candidates() (addresses []uintptr) {
	self, _ := procfs.Self()
	maps, _ := self.ProcMaps()
	for _, m := range maps {
		if m.Inode == 0 && m.Perms.Write && m.Perms.Private {
			for at := (m.StartAddr + hugeBytes - 1) &^ (hugeBytes - 1); at+hugeBytes <= m.EndAddr; at += hugeBytes {
				addresses = append(addresses, at)
			}
		}
	}
	return addresses
}

func isResident(address uintptr) bool {
	var pages [hugeBytes / 4096]byte
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, address, hugeBytes, uintptr(unsafe.Pointer(&pages)))
	absent := len(slices.DeleteFunc(pages[:], func(page byte) bool { return page&1 == 1 }))
	return errno == 0 && absent <= len(pages)/8
}
