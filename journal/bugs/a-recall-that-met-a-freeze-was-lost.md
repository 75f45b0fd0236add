# A recall that met a freeze was lost

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestARecallThatMetAFreezeIsHonouredAtTheThaw`, `audit.TestAStrandedRecallThatMetAFreezeIsSentAgainAtTheThaw`

## How it showed

A purse that its region's registrar had frozen stayed abroad after the thaw, though its owner had asked for it home and had been told of no refusal.

## What caused it

The request was dropped, and only a new generation repeated it.

## How it was fixed

The purse remembers the request, and the thaw honours it. A review found the same fault where a recall's export came back stranded during a freeze, so the purse remembers that amount too.

## What it cost

Two more numbers in an account's row.
