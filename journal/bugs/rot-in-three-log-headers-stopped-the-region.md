# One flipped bit in the header of three logs stopped the region

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestARegionOutlivesRotInTheSegmentHeadersOfThreeLogs`, `raftlog.TestAnyOneBadByteOfAHeaderIsPutRight`, `consensus.TestThreeLogsThatArePastMendingAreNamedToTheOperator`

## How it showed

In the outside check's `three-rotten-logs`, with seed 134353500, nobody was elected for 90 s, though two nodes were sound. They said only that they
were in touch with 2 of 5 nodes. Nothing was lost.

## What caused it

A segment with a bad header was passed over whole. If it was the newest, it might have held the node's last vote and entries, so the node counted as lost and
did not vote. Here it was the empty segment that a log readies ahead of need, but the one being written fared the same. Three lost nodes leave no quorum.

## How it was fixed

The header's checksum tells which byte is wrong, if only one is, and what it was. Opening puts it right in memory, and reads the segment as usual.
No rule about votes changed.

A newest header with more damage still makes its node lost. The segment may hold acknowledged payments, and even a mark cannot rule that out, since the node
may have begun it in a run without its mark. Three of those are three lost disks. The other nodes' `status` now names them, and says what to do.
That this holds even for empty spares is [open](ruined-headers-in-three-logs-stop-the-region.md).

## What it cost

About one in a million headers that are ruined in all but their first seven bytes is put right wrongly. Its segment then looks empty, as on a disk that went back, or of another format.
