// Package httpd serves an http.Handler to a crowd of phones. It knows nothing of
// what they ask.
//
// A phone opens a connection, makes two or three requests some seconds apart, and
// never comes back. So what counts is the cost of a connection, most of all while it
// is idle. Here its handshake waits for a turn at a core like any other work, and an
// idle connection keeps no buffer and only a small stack.
//
// Whoever offers HTTP/1.1 gets it, from fasthttp. A client that offers only HTTP/2 is
// given to net/http. Both lead to the one Handler, under the same limits.
//
// # New connections
//
// A phone that waits dials other nodes, and a browser never cancels a dial, so slowness multiplies
// TLS handshakes. The kernel therefore queues up to 65,536 connections. The server accepts them
// all, and package door says which has its handshake next, which is held, and which is reset.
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
//   - A handshake, an HTTP/1.1 request, or a connection that has brought eight requests counts as
//     48 KiB.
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
