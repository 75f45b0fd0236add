# A refund that was retried after a restore got no receipt

- Kind: wrong answer
- State: fixed
- Test: `cli.refund_after_restore.txtar`

## How it showed

A tester, which was a model, repeated `islandline refund --id` after a restore from a backup that had the refund. It exited 6, which says that nothing was done.

## What caused it

The command read the payment's line before it asked about the id, and the line's number was of the history that the region had left.

## How it was fixed

If the id has been decided, the line is read under the same number in the present history, and the retry gets the first receipt. If not, the command exits 5, as a payment does, since the lost history may have made the refund.

## What it cost

Nothing.
