# A retry said that money which had come back was on its way

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/replaced_purse`

## How it showed

A model acting as a tester retried a cancelled payment by its `--id`. The command said that it was on its way by the next link or boat.

## What caused it

A first receipt and a replayed one were reported in the same words, though a receipt says nothing of what followed.

## How it was fixed

A replayed receipt says that the money may have arrived or come back, and names the command that tells.

## What it cost

Nothing.
