# A second revocation spares the thief's key after a restore

- Kind: lost data
- State: fixed
- Test: `losses.TestNoRightOutlivesAMembersKey`

## How it showed

A tester, which was a model, revoked a stolen phone at a purse, and again after a boat from home. Home was restored before the first report came. The key that the phone had added stayed, and paid 800.

## What caused it

The second report replaced the first, and named a later word as heard. Only that one was repeated to the restored home.

## How it was fixed

A report that replaces a standing one keeps the earlier word. Dropping the second was weighed, but home may decline the first one's signer. The judge has the row `revoked-at-the-purse-again-after-a-boat`.

## What it cost

One more read for each revocation at a purse.
