# A region stayed stopped though sound copies of all its last entries were in reach

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestFiveLogsWithGapsAmongTheirUncommittedEntriesMendEachOther`, `consensus.TestNodesThatFollowedADeposedLeaderTakeTheLastEntriesOfThreeRottenLogs`, `consensus.TestANodeThatIsBehindThreeRottenLogsTakesTheStepOfAReplacementInThem`

## How it showed

These were the three known cases of [rot in the last writes](rot-at-the-end-of-all-five-logs-stops-the-region.md). In each, nobody was elected after a power cut.

## What caused it

A node with no leader took entries from a rotten log only at its own log's end, only if it had no gap, and only up to any change of membership.

## How it was fixed

Each rule now forbids only what is unsafe.

| A node now takes | Why that is safe |
|---|---|
| Entries that close its gap | One write holds them and its own entries beyond the gap, and must end just where its log did. So nothing is voided |
| Entries in place of a deposed leader's | They end in a later term than its log, and in no earlier one than its own. That term's leader could have sent the same append |
| One change of membership | Only if its log holds no other that is not known to be committed, which is all that an election assumes |

`consensus.TestAgreementSurvivesRotDuringReplacements` then passed 1,500 fresh stories.

## What it cost

A node with no leader asks a rotten peer two questions where it asked one. No format changed.
