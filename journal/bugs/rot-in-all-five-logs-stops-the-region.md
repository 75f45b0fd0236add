# Rot in all five logs stops a region, though each entry has sound copies

- Kind: crash or hang
- State: open
- Test: `consensus.TestFiveLogsThatRotInDifferentEntriesMendEachOther`

## How it showed

After a power cut each of the five logs had a bad record, in another entry that no store had flushed. No node could be elected.

## What caused it

Only a leader hands out entries, and a node with a gap in its log may not lead.

## What was tried

[One sound log is now enough](three-rotten-logs-ended-a-region.md). Fetching single entries from a peer with no leader was not tried.

## Known issue

If the recent log of every one of a region's five nodes is damaged at once, the region stops, and must be restored from a salvaged disk or a backup.
