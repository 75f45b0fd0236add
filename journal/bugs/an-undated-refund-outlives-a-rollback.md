# A refund that gives no time outlives a rollback

- Kind: lost data
- State: open
- Test: `ledger.TestARefundInDoubtAcrossARollbackPaysNobodyElseAtLevel2`

## How it showed

It is what a model left of [a refund in doubt](a-refund-in-doubt-outlived-a-rollback.md). Below level 3, or from a program that leaves out `Received`, one that is sent after a rollback pays whoever now has its line's number.

## What caused it

Such a refund names only a number.

## What was tried

The ledger checks the line's time from level 3. Level 2's rules are frozen, and to refuse undated refunds at level 3 would stop every program that follows the last release's manual.
To read the line before each attempt was weighed, and not built. An attempt waits out an outage, so it can still arrive after a rollback.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
