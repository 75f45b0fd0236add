# A node whose balance had gone bad in memory never started again

- Kind: crash or hang
- State: fixed
- Test: `node.TestAReplicaWhoseBalanceWentBadInMemoryStartsAgainBeforeItHasItsCopy`

## How it showed

A model acting as a tester flipped a bit of a balance in one node's memory. The node found that it differed, and was restarted before its copy had come. Every start then ended with "the balances do not add up".

## What caused it

A node that differs writes its ledger to the disk, as evidence. A ledger whose sums are wrong does not open. That never counted as corruption, since a bug that all five share would look the same.

## How it was fixed

It counts as corruption if the node has noted that it differs from the others. The store is set aside, with that note, and the node catches up.

## What it cost

Nothing. A node that stops in the fraction of a second before it knows that it differs has no such note. Its error now says what to move away.
