# Rot in the newest record of three logs stopped a region

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestARegionOutlivesRotInTheNewestRecordOfThreeLogs`, `consensus.TestAMarkStandsInForTheLastWritesWhereverTheyRot`, `consensus.TestANodeWhoseLastWriteRottedElectsNobodyWhoLacksIt`, `consensus.TestANodeRemembersAVoteWhoseRecordRotted`, `consensus.TestAMarkStandsInForNothingIfALaterOneIsDamaged`, `consensus.TestAgreementSurvivesRotInTheLastWritesOfAnyNumberOfNodes`

## How it showed

Three nodes found their logs one write short of their marks, and started as lost. The two sound nodes could elect nobody.

## What caused it

Only a log's newest record said what its node last promised. The mark showed that it was missing, and not what it held.

## How it was fixed

The mark now holds the term, the vote and the last entry too. If the log ends in a bad record, and the mark is of that write or of one soon after it in the
same segment, the node takes its term and vote from the mark. The last entry becomes its [floor](three-rotten-logs-ended-a-region.md), so its vote counts only
for a log that has all that its own had.

A log that is short of its mark with no bad record to show is still an old disk, and is lost. So is one whose newest mark is damaged too. A write that has
vanished without trace cannot be told from an old disk, and counts as one.

## What it cost

A mark is 40 bytes longer, in the same page. One in the old format proves nothing, so its node starts once as a suspect.
