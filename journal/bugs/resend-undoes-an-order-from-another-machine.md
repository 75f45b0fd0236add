# `resend` could undo a later order that was given from another machine

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAResentLimitLeavesALaterOneFromAnotherMachine`, `losses.TestSearchOrdersFromSeveralDesks`, `cli.TestScripts/late_orders`

## How it showed

A model acting as a tester foresaw it in [the fix for one machine](resend-undid-a-later-order.md). An order about a limit, an allowance, a key or a freeze never arrives, and stays saved. Its opposite is given elsewhere, and then `resend` applies the first.

## What caused it

The ledger applied orders as they arrived, and such an order did not say which state its signer saw.

## How it was fixed

From level 4 [it names that state](../late-orders.md), and a revocation or a withdrawal that comes first is remembered. `resend` calls off what was saved below level 4, unless it is a freeze or a revocation.

## What it cost

One read before each such order, so none is saved while its region is out of reach.
