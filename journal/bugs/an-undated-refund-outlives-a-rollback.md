# A refund that gave no time outlived a rollback

- Kind: lost data
- State: fixed
- Test: `ledger.TestAnUndatedRefundInDoubtAcrossARollbackPaysNobodyElse`, `cli.TestScripts/refund_rolled_back`

## How it showed

It is what a model left of [a refund in doubt](a-refund-in-doubt-outlived-a-rollback.md). From a program that left out `Received`, one that was sent after a rollback paid whoever now had its line's number.

## What caused it

Such a refund names only a number.

## How it was fixed

From level 4 it is refused as `needs_time`. One that was decided earlier still gets its receipt.

## What it cost

A program that left the time out must give it. To have the Go client read the line for it was weighed, and not built: a retry from another process would read the new line.
