# A node that cannot prove its stale ledger replaceable needs room for a second

- Kind: crash or hang
- State: open
- Test: `node.TestANodeThatMissedMoreThanTheLogHoldsComesBackOnADiskAboveItsFloor`

## How it showed

It is what is left of [a killed node that had no room for its copy](a-killed-node-had-no-room-for-its-copy.md). The test's node misses over 256 elections, and then waits "for room on its disk".

## What caused it

A stale ledger is given up only if three other nodes are proved to hold all of it. Nothing proves that while two others are down, or once the region's chain of terms no longer reaches back to it.

## What was tried

Nothing more. A ledger that cannot be compared may be the only record of payments that its region has forgotten. To give one up on the word of two would leave it on fewer than a majority of the disks in reach.

## Known issue

That is so if it has missed over 256 elections, or while two other nodes are down. On a disk too full for a copy, it waits "for room on its disk" until you [make some](../../docs/operate.md).
Nothing is lost.
