# Rot in all five logs stopped a region, though each entry had sound copies

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestFiveLogsThatRotInDifferentEntriesMendEachOther`, `consensus.TestOneSoundCopyOfEachEntryIsEnough`, `consensus.TestLogsWithSeveralGapsEachMendEachOtherThroughPowerCuts`, `consensus.TestAnEntryBeforeAGapIsNotAppliedIfTheMissingRecordReplacedIt`, `consensus.TestAgreementSurvivesGapsInAnyNumberOfLogs`

## How it showed

After a power cut each of the five logs had a bad record, in another entry that no store had flushed. No node could be elected.

## What caused it

Only a leader handed out entries, a node with a gap in its log may not lead, and each gave up all that lay before its gap.

## How it was fixed

A node that has had no leader for two seconds applies the entries before its gap, as far as its log shows them to be committed. That takes its ledger past the gaps of others, which
[copy it with no leader](two-old-disks-outvote-a-rotten-nodes-last-entries.md) and so get past their own. The first whose log is whole again can be elected.

## What it cost

Nothing. Some node's log must show that the entry in another's gap was committed, which it does from its next write on. [Rot in the very last writes](rot-at-the-end-of-all-five-logs-stops-the-region.md) is still open.
