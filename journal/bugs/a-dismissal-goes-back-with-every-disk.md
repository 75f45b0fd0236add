# A dismissal goes back with every disk

- Kind: security
- State: limit
- Test: `node.TestADismissalOutlastsARollbackOfBothLedgerAndHomes`

## How it showed

A model acting as a tester found it. The ledger and the homes went back to before a follower was dismissed, and it was fed again, under a backup key that had been dropped.

## What caused it

Those are the only places where the nodes keep a dismissal. Below level 3 the ledger has none, so the homes are enough.

## What was tried

[The ledger names the newest grant, and a successor brings its own back](../the-follower-keeps-its-grant.md). Neither helps if both go back and no successor calls.

## Why no fix is possible

The nodes are then in a state that they were truly in, where they had to feed that follower. The rules of level 2 are frozen, so its ledger cannot be given the record.

## Known issue

Run `backup allow` after each restore or rollback.
