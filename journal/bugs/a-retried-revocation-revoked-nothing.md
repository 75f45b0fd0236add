# A retried revocation revoked nothing

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestARevocationIsCarriedOutAnewForTheNextPurse`

## How it showed

A model acting as a tester found it, before any release. A member revoked a key at her purse, which was then replaced. She gave the revocation again under its id, and was told that it was done. The key still paid.

## What caused it

[Shared ids](../ids-across-purses.md) replayed the old purse's receipt for every kind of order, though a revocation's effect may stay in the old purse.

## How it was fixed

Purses share only the ids of orders that move money or cancel an export. Each decides any other anew, and shows no earlier purse's receipt for it. The audit counts ids in the same way.

## What it cost

Such an order can have one receipt in each purse.
