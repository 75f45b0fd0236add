# A registrar saw the treasury's balance

- Kind: security
- State: fixed
- Test: `api.TestNoReceiptShowsARegistrarTheTreasurysBalance`

## How it showed

A registrar may not read the treasury, but the receipt of each of their orders gave its balance, even when the order was refused.

## What caused it

A receipt gives the balance of its order's account, and officers' orders are the treasury's.

## How it was fixed

The answer to a registrar's order withholds the balance, as that to a relayed payment does. The treasurer can still read the whole receipt.

## What it cost

Such an answer has a `balance` of 0, with `balance_withheld`. Nothing on disk changed.
