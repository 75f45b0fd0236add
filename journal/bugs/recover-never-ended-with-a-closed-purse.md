# `recover` never ended if a debtor's purse was closed

- Kind: crash or hang
- State: fixed
- Test: `recover_ends.txtar`

## How it showed

A model acting as a tester found it. A purse spent twice across a restore, and registrars closed it. `recover` then exited 6 after both remedies that it gives the offices.

## What caused it

[An earlier fix](recover-said-done-with-a-debt-uncollected.md) waits for every visitor's debt. A closed purse can be neither paid nor loaded.

## How it was fixed

It names a closed purse's debt, and the region whose round is due, and does not wait for it.

## What it cost

For a closed purse, `recover` can exit 0 before home has collected what it can.
