# A dismissal goes back with every disk

- Kind: security
- State: limit
- Test: `node.TestADismissalOutlastsARollbackOfBothLedgerAndHomes`

## How it showed

A model acting as a tester found it. The ledger and the homes went back to before a follower was dismissed, and it was fed again, under a backup key that had been dropped.

## What caused it

The ledger and the homes are the only places where the nodes keep a dismissal. From level 4 only the ledger has it.

## What was tried

[The charter names the follower](../the-follower-in-the-charter.md). So a dismissal by the trustees comes back from any region that has their amendment, and a restore takes it from the office's charter.
A successor that calls shows the rollback by its proof, and the region then certifies nothing. What is left is a rollback of every node, until one of those reaches it, and an operator's dismissal of a stand-in or a backup key.

## Why no fix is possible

The nodes are then in a state that they were truly in, where they had to feed that follower.

## Known issue

A dismissed follower can return, with a backup key that was dropped, if the ledger goes back to before the dismissal, and below level 4 the homes too. One that the trustees dismissed is shut out again when their amendment arrives. Otherwise run `backup allow`.
