# Dismissed trustees' keys set a cap during a restore

- Kind: security
- State: fixed
- Test: `released.TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease`

## How it showed

A tester found it on real nodes, while attacking [an earlier fix](a-cap-forged-during-a-restore-outlasts-the-cure.md). Two trustees who had been dismissed before the backup signed a cap of 0.01.
A thief of three nodes' keys put it in a statement for the restored region. After the cure a payment of 5.00 still waited.

With the nodes' keys alone, he brought back a true cap that a rollback had lost, and that the trustees had replaced before the backup.

The first fix missed a backup of books that a mistaken amendment had fenced. No charter had been noted, so any past trustees counted.

## What caused it

An order was believed if the trustees of any time had signed it. And only a restore was taken to make orders void, though the restart that ends a fork does too.

## How it was fixed

Whatever puts up a fence notes which charter the books had, and no earlier trustees are believed. Both kinds of restart count. [What is left](a-thief-can-revive-a-cap-during-a-restore.md).

## What it cost

One row in the books, within format 12 of the store.

The rule of level 1 and its own tests are in 82d4b407, which is bundled. Today only the books that it left are tested. See [one rule set](../one-rule-set.md).
