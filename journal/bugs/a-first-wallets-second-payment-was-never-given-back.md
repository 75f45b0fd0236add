# A first wallet's second payment of a sale was never given back

- Kind: lost data
- State: fixed
- Test: `audit.TestASaleThatAFirstWalletPaidAgainAfterARestoreIsGivenBack`

## How it showed

A model acting as a tester paid a sale from home, had the shop's region forget that, and paid again from a purse under a first wallet's id. After the corrections the shop kept both.

## What caused it

The audit looked for a sale's local payments by the name in their ids, and those ids have none.

## How it was fixed

It names the sale as the ledger does, by `sale.PaidBy`.

## What it cost

Twelve hashes for each such line of a shop that a loss has touched.
