# Two silent nodes left no slack

- Kind: load
- State: fixed
- Test: `door.TestMembersDoNotNoticeTwoSilentNodesWithLittleSlack`, `door.TestTwoSilentNodesOnABusyHostLeaveNoBacklogAtTheUsualRate`

## How it showed

With two of five nodes down in a flood, the worst ten seconds had a p99 of 259 ms in one run and 2.7 s in the next.
The door's model showed the same edge: 305 ms at 4,500 payments a second, and 4.0 s at 4,000 on a busy host.

## What caused it

Two fifths of the members who had scanned before the failure must make a second handshake to pay, so for four seconds three nodes are nearly full.
A first dial that then waited 80 ms was followed by a hedge that looked needed, and both were greeted. So a queue doubled the work that had caused it.

## How it was fixed

While a node is absent, a first dial that has waited 50 ms gives way to its hedge: see [one handshake](../one-handshake.md).
Two runs then gave 308 and 309 ms, against a target of 300. [On a busy host the waits of seconds remain](two-silent-nodes-on-a-busy-host-keep-members-waiting.md).

## What it cost

A program, or a phone on a slow link, whose dial waits that long at such a time is greeted only when the node has time to spare.
