// Package pagecache reads files without waiting for their disk.
//
// A goroutine that waits in a read keeps its place among the few threads that may run Go, until the runtime
// notices, which takes up to 10 ms. So a run of short reads from the disk idles a core, however much work is waiting.
package pagecache

import "errors"

// ErrUncached means that a read would have to wait.
var ErrUncached = errors.New("it is not in the page cache")
