# A disk that was briefly full refused every later snapshot

- Kind: crash or hang
- State: fixed
- Test: `node.TestASnapshotThatWouldFillTheDiskWaitsForRoom`

## How it showed

An emptied node with 100 GiB free waited for ever for room for a small ledger.

## What caused it

It remembered the room that it had when a copy failed as too little.

## How it was fixed

[A copy](../repair.md) now pauses while the disk is full, keeps what has come, and remembers nothing about room.

## What it cost

Nothing.
