package cli

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for the heap's first bytes to be kept in huge pages. A
// node reads accounts, ids and connections at random, and with small pages
// nearly every such read also misses the processor's cache of addresses.
//
// Go has no setting for this. So blocks are allocated, marked and dropped, all
// without being touched, and the heap grows into the space that they leave. One
// large block would be cleared whole if it began on a page that had been used.
func preferHugePages(bytes int64) {
	const blockBytes = 16 << 20
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // A kernel without them is only slower.
	}
	runtime.GC()
}
