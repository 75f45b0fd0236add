# A stranger still held gigabytes by HTTP/2, in four ways

- Kind: security
- State: fixed
- Test: `httpd.TestAMalformedStreamWithAHighNumberHidesNoLaterOnes`, `httpd.TestPromisedTrailersHoldNoMemory`, `httpd.TestAHeadIsCheckedHoweverItIsFramed`, `httpd.TestABodyReadAfterItsResetBuysNoUncountedRoom`, `httpd.TestRepliesThatWaitForAClientAreCounted`

## How it showed
An independent review attacked the fixes for [streams](stranger-held-uncounted-streams.md) and [bodies](unread-bodies-were-not-counted.md), with no key.
After one malformed request, a hundred waiting streams counted as none. Each of a node's 16,384 requests could hold 200 KB. A body of
a megabyte counted as nothing. And each of its 16,384 connections could hold 650 KB with pings.

## What caused it
- A stream was counted only if its number was the highest yet. Go's server forgets the number of a malformed stream, and takes lower ones.
- That server makes a map of the names that a request promises for its trailer, thirty times their size.
- It gives back a body's window when the stream is reset, and again when the handler reads it. The count followed the window.
- It queues up to 10,000 replies of its own for a client that reads nothing.

## How it was fixed
Every head counts as a stream. Heads are decoded beneath the server, and one with a trailer or over 100 fields ends its connection.
What is read after a reset is added to the window's size. Frames that come while a write waits count as replies, in the room for bodies.

## What it cost
Each head of HTTP/2 is decoded twice, by a new dependency, `golang.org/x/net/http2/hpack`. A request with a trailer, which no route takes, loses its connection.
