# A killed node filled its own disk with a copy, and never came back

- Kind: crash or hang
- State: fixed
- Test: `node.TestAStrandedNodeGivesUpAHotStateThatThreeOthersHoldToMakeRoomForACopy`, `node.TestAStrandedNodeKeepsAHotStateThatOnlyTwoOthersAreKnownToHold`

## How it showed

A model acting as a tester killed a node that had 21 MiB free over a floor of 8, and no alarm. It missed more than the others' logs keep, and after its restart waited "for room on its disk" for good.
So did two nodes in the outside check's `region-budget`, on seed 3296588310.

## What caused it

It fetched a second copy of the hot state beside its stale one. Nothing asked first whether that fits, and nothing gave up the stale store.

## How it was fixed

If the copy does not fit, and three other nodes are proved to hold all of the stale hot state, the node [gives that up first](../room-for-a-copy.md). It keeps its log and its closed volumes.

The tester's script then passed, and so did its control. That seed passed too, but timing is not replayed, and that run killed only one node.

## What it cost

The node closes and opens again within its process, and fetches its id files afresh. Without the proof [it still waits for room](a-stranded-node-fills-its-own-disk.md).
