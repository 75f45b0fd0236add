//go:build !purego

package prefetch

import "unsafe"

//go:noescape
func elements(table unsafe.Pointer, size uintptr, indexes []uint32)
