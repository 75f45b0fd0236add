# The passes of a batch were checked with no turn at a core

- Kind: load
- State: fixed
- Test: `api.TestTheManyPassesOfABatchWaitForTurnsAtACore`

## How it showed

In an independent review. A batch may begin with 1,024 passes, and anyone can add signers to an order. Each signer's pass was then checked outside the scheduler, ahead of payments that were waiting their turn.

## What caused it

A pass was opened while the answer was being written, which is never made to wait.

## How it was fixed

A batch's passes are opened before its orders are taken, 32 in each turn.

## What it cost

A pass that no order needs is checked too, in its sender's time.
