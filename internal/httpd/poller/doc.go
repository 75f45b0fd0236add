// Package poller gives an event loop its sockets, and tells it when they are ready.
//
// Go wakes a thread for each packet that arrives, and that thread wakes another. With caches
// gone cold in between, this costs a busy node more than most of what the packets ask for. So
// while many clients are connecting, their sockets are looked at only on a beat, and all that has
// come is dealt with together. A network card coalesces its interrupts for the same reason.
// Otherwise each event is passed on at once, and nothing runs while there are none.
//
// That needs Linux, and a TCP listener of Go's own. Anything else gets a portable [Source], which
// has no beat and spends a goroutine on each socket. See journal/poller.md and journal/event-loop.md.
package poller
