# A node that has missed more than the log holds can fill its own disk

- Kind: crash or hang
- State: open
- Test: `node.TestANodeThatMissedMoreThanTheLogHoldsComesBackOnADiskAboveItsFloor`

## How it showed

A model acting as a tester killed a node that had 21 MiB free over a floor of 8, and no alarm. It missed more than the others' logs keep, and after its restart waited "for room on its disk" for good.

## What caused it

It fetches a second copy of the hot state beside its stale one. Nothing asks first whether that fits, and nothing gives up the stale store.

## What was tried

A node that is [back within ten seconds](a-node-killed-for-a-moment-needed-a-whole-copy.md) no longer needs a copy. That file weighs two ways to cure the rest. Neither was built, for want of time.

## Known issue

Such a node waits until an operator makes room. Nothing is lost, and the other four go on.
