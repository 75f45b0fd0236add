# Two old disks outvote the last entries of a node whose store has rotted

- Kind: lost data
- State: open
- Test: `consensus.TestTwoOldDisksDoNotOutvoteTheLastEntryOfALogWhoseMachineIsLost`

## How it showed

Three nodes with no marks acknowledged a payment, and wrote nothing after it. Two were put back on old disks, and the third set its store aside. The five elected a node that lacked the payment.

## What caused it

A log learns that an entry is committed only with its next write. The rotten node cannot tell its last entries from ones that never were, and cannot lead with them, so it lets the other four go on.

## What was tried

[Entries that it knows to be committed](two-old-disks-outvoted-a-sound-log.md) are now safe. To refuse its vote for the rest would stop a region with no marks after one blackout and one rotten store. The cure is for it to fetch a store with no leader, and then stand with its whole log. That was not tried.

## Known issue

In a region that keeps no marks, the last moment's payments can be lost if two nodes are put back on old disks just when a third finds its ledger corrupt.
