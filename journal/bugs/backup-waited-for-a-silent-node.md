# A backup waited for ever on a silent node

- Kind: crash or hang
- State: fixed
- Test: `transfer.TestATransferEndsOnceItsNodeFallsSilentAndNoSooner`, `cli.silent_backup.txtar`

## How it showed

A node froze in the middle of a backup with its connection open, and `backup make` never ended.

## What caused it

Long transfers had no deadline at all.

## How it was fixed

A backup, a deep audit's download and a refill end with an error once nothing has moved for four times `--timeout`.

At first the time that the command spent writing counted as the node's silence, so a slow drive could fail a backup that had all but
arrived. Only time spent waiting for the node counts now.

## What it cost

Nothing.
