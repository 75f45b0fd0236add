# `backup verify` never read the older state

- Kind: wrong answer
- State: fixed
- Test: `cli.nightly.txtar`

## How it showed

A tester damaged the older of a directory's two states. `backup verify`, which is said to check every byte, exited 0. That state is what a region is restored from if the newest is damaged.

## What caused it

It opened only the newest backup.

## How it was fixed

It also reads each older state and its id files, and exits 1 if one is damaged. It says that the newest can still be restored, and that the next backup replaces the older.

## What it cost

It reads a second state. That one is checked against its hashes, and its balances are not recomputed.
