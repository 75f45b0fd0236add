// Package poller gives a server sockets that cost little in their thousands. It needs Linux.
//
// Go wakes a thread for each packet that arrives, and that thread wakes another. With caches
// gone cold in between, this costs a busy node more than most of what the packets ask for. So
// while many clients are connecting, their sockets are looked at only on a beat, and all that has
// come is dealt with together. A network card coalesces its interrupts for the same reason.
//
// Besides, a [Socket] can wait without a goroutine, has no timer, and makes no system call that is
// sure to fail. See journal/poller.md.
package poller
