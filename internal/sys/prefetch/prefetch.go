// Package prefetch asks the processor for memory that will soon be needed, and does not wait for it.
//
// Go keeps that instruction to its runtime. A plain read does the same, but nothing after it
// can finish until it has.
package prefetch

import "unsafe"

// Elements fetches both ends of some of a table's elements. It is only a hint, so
// an index may lie beyond the table.
func Elements[T any](table []T, indexes []uint32) {
	var element T
	elements(unsafe.Pointer(unsafe.SliceData(table)), unsafe.Sizeof(element), indexes)
}
