# Rot in the newest record of three logs stops a region

- Kind: crash or hang
- State: open
- Test: `consensus.TestARegionOutlivesRotInTheNewestRecordOfThreeLogs`

## How it showed

Three nodes found their logs one write short of their marks, and started as lost. The two sound nodes could elect nobody.

## What caused it

Only a log's newest record says what its node last promised. The mark shows that it is missing, and not what it held.

## What was tried

[Rot in any earlier record](three-rotten-logs-ended-a-region.md) no longer costs a vote. Keeping the term, the vote and the last entry in the mark as well was not tried.

## Known issue

If the very last write is damaged on three of a region's nodes at once, the region stops, and must be restored from a salvaged sound disk.
