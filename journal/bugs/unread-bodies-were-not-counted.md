# Bodies that nothing read were not counted

- Kind: security
- State: fixed
- Test: `httpd.TestBodiesThatNothingIsReadingAreCounted`, `httpd.TestABodyIsNotKeptWhileItsAnswerWaits`, `httpd.TestABodyThatHasBeenReadNoLongerCounts`

## How it showed
A caller with no key sent a body to a route that reads none, and took no answer. The node kept a megabyte for each connection.

## What caused it
Only bodies that a route read were counted, and Go's HTTP/2 server takes a megabyte on each connection unasked.

## How it was fixed
The first fix threw a body away as its answer began. That left the body of a request that never reached the handler, or whose handler was
waiting: one host was kept 63 MiB on 68 connections, with no bound but their number. Now `httpd` follows each connection's flow-control window beneath the server,
which says how much is held, whatever the reason. All hosts share 128 MiB, and one may have 32.

## What it cost
A host that has over 32 MiB of bodies waiting unread at one node loses a connection, and must send again.
