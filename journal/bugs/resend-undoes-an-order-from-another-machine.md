# `resend` can undo a later order that was given from another machine

- Kind: wrong answer
- State: open
- Test: `ledger.TestAResentOrderLeavesALaterLimitFromAnotherMachine`

## How it showed

A model acting as a tester foresaw it in [the fix for one machine](resend-undid-a-later-order.md). An order about a limit, an allowance, a key or a freeze never arrives, and stays saved. Its opposite is given elsewhere, and then `resend` applies the first.

## What caused it

The ledger applies orders as they arrive, and such an order does not say which state its signer saw.

## What was tried

Two mends were weighed, and neither was built. An order could state what it replaces, which is a new format for each kind and every client.
Or `resend` could read the account first, but it signs nothing, and may have no key. To hold back all such orders would leave them in doubt.

## Known issue

A saved order expires within two hours by default, and `resend` prints each that it applies. A revocation never expires.
