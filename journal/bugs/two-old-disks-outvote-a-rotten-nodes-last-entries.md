# Two old disks outvoted the last entries of a node whose store had rotted

- Kind: lost data
- State: fixed
- Test: `consensus.TestTwoOldDisksDoNotOutvoteTheLastEntryOfALogWhoseMachineIsLost`, `consensus.TestABlackoutThatRotsTheLedgerOfTheLongestLogNeedsNobody`, `consensus.TestALongestLogThatCannotBeMendedAsksToBeExcused`

## How it showed

Three nodes with no marks acknowledged a payment, and wrote nothing after it. Two were put back on old disks, and the third set its store aside. The five elected a node that lacked the payment.

## What caused it

A log learns that an entry is committed only with its next write. The rotten node could not tell its last entries from ones that never were, and could not lead with them, so it let the other four go on.

## How it was fixed

It now ignores every candidate whose log is shorter than its own was. After two seconds with no leader it copies the ledger of any peer that reaches its log, has that log whole again, and stands like any other.

## What it cost

In a region with no marks, a blackout that rots the ledger of the node with the longest log stops payments until that node has its copy. If it is the last record but one of that log that rots,
no peer may have applied enough. The region then waits, and the node's status asks an operator to stop it and excuse it. Three nodes with marks wait for neither.
