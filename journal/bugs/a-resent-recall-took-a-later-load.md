# A resent recall took a later load

- Kind: wrong answer
- State: fixed
- Test: `cli.recall_after_restore.txtar`

## How it showed

A tester, which was a model, recalled a purse in a region with nightly backups. After a restore she loaded it from another device, and `resend` on the first sent the new load home. No release has this: it came with [keeping recalls](a-confirmed-recall-or-confinement-was-forgotten.md).

## What caused it

A recall names no version, and only a load from the same folder dropped it. It ended a later allowance too.

## How it was fixed

Before a recall is signed afresh, the account is asked for a later load and a later allowance. Keeping only the recalls that exit 5 was weighed: it would lose every recall of a split in a region with nightly backups.

## What it cost

Three more reads for each forgotten recall.
