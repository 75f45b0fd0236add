# Ruined headers in three logs stop the region, even if their segments held nothing

- Kind: crash or hang
- State: open
- Test: `consensus.TestARegionOutlivesTheLossOfThreeSpareSegmentsHeaders`

## How it showed

In a review of [the fix for one bad byte](rot-in-three-log-headers-stopped-the-region.md). After a power cut, three nodes had lost the first sector of their newest
segment, which was an empty spare. Every entry was still on all five disks, but nobody was elected. Two bad bytes in each header do the same.

## What caused it

A spare whose first sector is gone looks just like a segment that had a few records there. So its node counts as lost, and three lost nodes leave no quorum.

## What was tried

Such a segment was taken for empty. Then it was taken for empty only if the node's mark matched the record before it. Each cured the stall, and each failed
`consensus.TestAMarkDoesNotPassOffAWipedSegmentAsASpare`: three nodes that had run without their marks forgot that run, and a term had two leaders. Neither was kept.

A cure could have each segment end with a record that hands over to the next, at each start too. That was not built.

## Known issue

If the start of the newest log file is destroyed on three of a region's five nodes at once, the region stays stopped, even if that file held nothing yet. Keep all five disks. [`islandline recover`](../../docs/recover.md#losing-a-whole-region) reopens it from the follower's copy.
