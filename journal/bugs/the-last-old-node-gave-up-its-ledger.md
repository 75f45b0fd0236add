# The last node of the previous release gave up its ledger with no operator's word

- Kind: wrong answer
- State: fixed
- Test: `disputetest.TestTheLastOldNodeWaitsForItsOperatorIfItDiffersAndIsThenUpgraded`

## How it showed

Four upgraded nodes differed from the fifth, and so may have been the wrong ones. Once the fifth was upgraded too, it copied their ledger by itself.

## What caused it

Only the odd node remembered that the builds had been mixed, and the previous release keeps no verdict.

## How it was fixed

Each node remembers which of those that differ from it have run another build meanwhile, and says so in its report.

## What it cost

The others remember it only in memory. If all four restart after the fifth has stopped, it still copies, and keeps its ledger as evidence.
