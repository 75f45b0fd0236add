# A reconciliation that was drafted again was booked twice

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestSumsThatAreDraftedTwiceAreBookedOnce`, `cli.redrafted.txtar`

## How it showed

The trustees signed a correction of 23.00, took it for lost, and drafted it again. Both were booked, the member had 46.00, and the audit
balanced.

## What caused it

Each draft has its own id, and a sum that names no export had nothing else by which to be known again.

## How it was fixed

A reconciliation that books a loss or changes balances names the digest of the last that did, as a cap does. So of two drafts made before
either is booked, only one can be. For a draft made after the first was booked, the ledger refuses the same sums with the same reason. One
that is both later and reworded is a new finding, and its signers are shown which order it comes on top of.

## What it cost

The order has a new field, and there is a new route, `GET /v1/reconciliation`. Two different findings cannot be drafted side by side: the
second is drafted once the first is booked, or with `--replaces`.
