# A resend behind the fence lost a recall

- Kind: lost data
- State: fixed
- Test: `cli.recall_after_restore.txtar`

## How it showed

A tester, which was a model, restored from a backup that lacked both a load and its recall. `resend` was refused `no_purse` and deleted the recall. The load was then corrected, and the purse went on paying.

## What caused it

Any refusal ended a kept order, though books that are not reconciled may lack the purse.

## How it was fixed

The recall stays while its region is fenced, or is not reconciled with the purse's.

## What it cost

`resend` fails until then, and says to run it again.
