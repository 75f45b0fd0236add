# A sound node that had missed 256 elections never came back

- Kind: crash or hang
- State: fixed
- Test: `node.TestANodeThatMissedHundredsOfElectionsComesBackByItselfAndKeepsItsOldLedger`, `node.TestAnOldLedgerThatHasRottedIsSetAsideSinceItCannotBeSaved`

## How it showed

In a review of [the trail of terms](long-absent-node-loses-the-other-history.md). A node was stopped while the lead changed hands 256 times, which a flapping region does in hours.
It then refused every copy of the ledger, and waited for an operator to empty it.

## What caused it

The trail no longer reached the node's ledger, so nothing showed that the copy had all that it held.

## How it was fixed

The node does what the operator was asked to do. It saves its ledger in a file, without the closed volumes that the copy shares, and then takes the copy. An alarm names the file.
If the old ledger cannot be read, the node restarts and sets the whole store aside.

## What it cost

Room for one more copy of the hot state, until an operator deletes it. A node that lacks that room waits for it. Nobody compares the two ledgers unasked.
