# Ruined headers in three logs stop the region, even if their segments held nothing

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestARegionOutlivesTheLossOfThreeSpareSegmentsHeaders`, `raftlog.TestARuinedFirstSectorIsForgivenOnlyIfItCannotHaveHeldTheNewestWrite`

## How it showed

In a review of [the fix for one bad byte](rot-in-three-log-headers-stopped-the-region.md). After a power cut, three nodes had lost the first sector of their newest
segment, which was an empty spare. Every entry was still on all five disks, but nobody was elected. Two bad bytes in each header do the same.

## What caused it

A spare whose first sector is gone looks just like a segment that had a few records there. So its node counts as lost, and three lost nodes leave no quorum.

## What was tried

Such a segment was taken for empty. Then it was taken for empty only if the node's mark matched the record before it. Each cured the stall, and each failed
`consensus.TestAMarkDoesNotPassOffAWipedSegmentAsASpare`: three nodes that had run without their marks forgot that run, and a term had two leaders. Neither was kept.

A record that hands over from one segment to the next would cost a second sync at each change of segment, and a new format.

## How it was fixed

A spare has a note in its second sector, which says that it is blank. The segment's first write is padded, and so erases the note under the same sync.
A note that is still there proves that no write to the segment ever returned. Older releases pass over it.

If the segment does hold records, its salt is found from the segment before, or from its first record. A sound record that is later than all others proves the salt. The ruined sector is then an ordinary gap.

A node still counts as lost if the ruined sector may have held its newest write, or if it began the segment of the node's last start and took the first record with it. That is [rot in the last writes](rot-at-the-end-of-all-five-logs-stops-the-region.md).

## What it cost

One more sync for each spare, which no write waits for, and at most 4 KiB more in a segment's first write.
