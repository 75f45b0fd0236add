// Package blocking makes system calls that are sure to wait for a disk.
//
// A goroutine keeps its place in Go's scheduler during a system call, until Go's monitor has seen the same
// call twice, which takes from one to ten milliseconds. A node has two such places, so meanwhile half of it
// idles, and so does all that the goroutine has just woken. These calls hand the place on first.
package blocking

// A File is one of the operating system's.
type File interface {
	Fd() uintptr
	SyncData() error
}
