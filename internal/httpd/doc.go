// Package httpd serves an http.Handler to a crowd of phones. It knows nothing of
// what they ask.
//
// A phone opens a connection, makes two or three requests some seconds apart, and
// never comes back. So what counts is the cost of a connection, most of all while it is idle.
//
// # The loop
//
// One goroutine serves each listener. In a beat it accepts and reads whatever has come, and it
// waits for nothing else: package poller says when it beats. An idle connection has no goroutine or
// timer, and no buffer but those that crypto/tls keeps. The work goes three ways:
//
//   - A plain request of HTTP/1.1 is offered to the [Batcher], which answers a beat's requests together.
//     Whichever goroutine has the answer seals it and writes it, without waiting.
//   - For any other, the connection is lent to a goroutine that runs the Handler under fasthttp, and
//     comes back to the loop when that falls idle. A client that offers only HTTP/2 is lent to net/http for good.
//   - The costly part of a handshake waits for a turn at a core, on one of a few other goroutines.
//
// All are under the same limits. See journal/event-loop.md.
//
// # New connections
//
// A phone that waits dials other nodes, and a browser never cancels a dial, so slowness multiplies
// TLS handshakes. The kernel therefore queues up to 65,536 connections. The server accepts them
// all, and package door says which has its handshake next, which is held, and which is reset.
// It reads a hello's name only once that has all come, and until then leaves its pieces in the kernel.
// While dials queue in the kernel, handshakes give way to accepting.
//
// # Backpressure
//
// Reading a connection takes no turn of its own. For backpressure, a connection takes one turn as a
// reader after about every eighth request or 16 KiB. A phone is gone before its first. One that
// sends only new orders takes no such turns.
//
// # Memory
//
// docs/api.md gives the limits on a node's memory. These count against them:
//
//   - A handshake, or an HTTP/1.1 request that is with the Handler, counts as 48 KiB.
//   - Bytes that have been read but not yet used, such as part of a TLS record, count as 18 KiB.
//   - A TLS hello counts as ten times its size beyond 3 KiB.
//   - An HTTP/2 connection counts as 96 KiB, and 32 KiB for each request. Each request in its
//     largest burst counts as 256 bytes of unread bodies.
//   - A connection that has sent more at once than a phone does counts for its TLS buffers too,
//     even while idle.
//
// Past a limit, the server evicts connections that have their receipts or have brought no request
// in a second, and then those of whoever holds most. Over HTTP/1.1, no other connection displaces a
// feed, unless the feed's own counts for TLS buffers.
package httpd
