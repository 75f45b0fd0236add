# Review: what connections hold

An independent review of the limit in bytes, of the idle timer of HTTP/2, and of the limit on what TLS gathers.

## What was found

[Swollen certificates at the peer and link ports](../bugs/a-swollen-certificate-took-gigabytes-at-the-peer-and-link-ports.md), now fixed.

A long hello held nearly twice what it counted for, now fixed and added to `httpd.TestWhatAConnectionHoldsIsCounted`.

Feeds over HTTP/2, which the Go client uses, are displaced sooner than before. That follows from the weights, was not run at full size, and is
recorded as [a cost](../bugs/the-limits-on-strangers-did-not-add-up.md). To move them to HTTP/1.1 would put a handshake within the client's 750 ms of patience for silence.

## What held

- By test: a post-quantum hello of over 2 KiB, cut into writes of 7 bytes and up, leaves a till's feed over HTTP/1.1 outside the limit in bytes, so their number does not matter to it.
  With such a hello, a head of 2.5 KB was at times enough to be counted, for 18 KiB. A large upload arrives whole however it is cut.
- By reading: a dropped connection's socket closes before its context ends, so no answer that the eviction causes is ever sent. An order on it is unknown to its client, and never busy.
  The same goes for an idle connection that closes without a GOAWAY.
- By reading: a footprint is weighed under one lock, and never after its connection has closed, so it neither leaks nor goes negative.

## Changed tests

The fixes changed none. `httpd.TestALongHandshakeMessageAfterTheHandshakeEndsTheConnection` no longer skips where ChaCha is preferred. With `GODEBUG=cpu.aes=off` it passes, and fails without its fix.
