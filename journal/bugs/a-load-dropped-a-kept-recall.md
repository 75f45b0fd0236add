# A load dropped a kept recall

- Kind: lost data
- State: fixed
- Test: `cli.recall_after_restore.txtar`

## How it showed

A tester, which was a model, recalled a purse while the follower was away, and then loaded a little. After a restore `resend` had nothing to give, and the allowance that she had ended drew on her account again.

## What caused it

The load deleted the kept recall, though it ends no allowance.

## How it was fixed

The load only marks the recall's file. `resend` then ends the allowance, and leaves the purse alone.

## What it cost

Nothing.
