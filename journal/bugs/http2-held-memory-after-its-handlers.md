# HTTP/2 held uncounted memory after its handlers had returned

- Kind: security
- State: fixed
- Test: `httpd.TestAStreamCountsUntilItsLastFrameIsTaken`, `httpd.TestWhatABurstLeavesBehindIsCounted`, `httpd.TestWhatAQueueOfRepliesLeavesBehindIsCounted`

## How it showed
A second review attacked [the last fixes](http2-found-four-more-ways-to-hold-memory.md), with no key. A stranger who stopped reading just before
its answers ended had 200 waiting streams counted as none, and a connection may have 8,192. And an idle connection that had once had 4,000 streams
kept 900 KB for as long as it lasted, as each of 16,384 could.

## What caused it
Go's server ends a stream after the handler has returned, from a goroutine that waits for the client. Its maps and queues never shrink.

## How it was fixed
A request counts until its stream is closed. The most streams and replies that a connection has had at once count in the room for bodies, beyond the first 32 KiB.

## What it cost
Two more goroutines, briefly, for each request of HTTP/2. A connection that once had a large burst may be dropped when that room is short, even while it is idle.
