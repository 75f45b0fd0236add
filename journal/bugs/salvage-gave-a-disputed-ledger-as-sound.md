# Salvage gave a disputed ledger as sound

- Kind: lost data
- State: fixed
- Test: `node.TestALedgerThatDiffersFromTheOthersIsNotSalvaged`

## How it showed

A model acting as a tester salvaged the disk of a node that had stopped as outvoted. That exited 0, and `recover` restored the region without an acknowledged 55.00.

## What caused it

Salvage asked only whether the store was marked corrupt.

## How it was fixed

It refuses a store that holds any verdict, as the node itself refuses to answer from one.

## What it cost

Such a disk's log must first be put onto a backup, with `backup restore --with-log`.
