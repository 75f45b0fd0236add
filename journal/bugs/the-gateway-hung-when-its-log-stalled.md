# The gateway hung when its log stalled

- Kind: crash or hang
- State: fixed
- Test: `house.TestAServerLogsThroughItsCommandsQueue`

## How it showed

A tester, which was a model, stalled the reader of the USSD gateway's log, and had a monitor open its TLS port and hang up 3,000 times. The gateway ran out of files, and answered no callback.

## What caused it

net/http logs each failed handshake. With no `ErrorLog` it wrote past the log's queue, straight to standard error, and each connection waited there.

## How it was fixed

The gateway's server and the node's monitor log through the queue. To point Go's default logger at the queue would cover more, but would lose the last words of a `log.Fatal`.

## What it cost

Nothing.
