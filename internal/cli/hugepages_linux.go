package cli

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for the heap's first bytes to be kept in huge pages. A
// node reads accounts, ids and connections at random, and with small pages
// nearly every such read also misses the processor's cache of addresses.
//
// Go has no setting for this. So a block is allocated, marked and dropped, all
// without being touched, and the heap grows into the space that it leaves.
func preferHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // A kernel without them is only slower.
	runtime.GC()
}
