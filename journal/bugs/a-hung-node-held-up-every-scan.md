# One hung node added ten seconds to every scan

- Kind: load
- State: fixed
- Test: `web.TestAScanAndATapAreAnsweredWhileTheirNodesAreStillFrozen`, `web.TestOneCopyTurnedAwayDoesNotSayThatAHedgedOrderFailed`

## How it showed

With one node of five frozen, each scan in the wallet took ten seconds longer.

## What caused it

Each page began at the region's hostname, and gave that node the whole timeout before it tried another.

## How it was fixed

The pages [hedge](../hedging.md): after about 300 ms they ask a second node too, and they remember the one that answered.

With a follower frozen, the slowest of fifteen scans on loopback took 427 ms, and the slowest tap 337. That was measured once, when hedging was built. The browser was not timed with a frozen
leader. In `market --phones`, a leader that was deaf or mute cost up to 2.1 s, against the second that was wanted.

## What it cost

A slow answer costs the region up to two more copies of the request, each with a handshake. On a slow link a hung node adds more than half a second.
