# `resend` undid a later order

- Kind: lost data
- State: fixed
- Test: `later_orders.txtar`, `thaw_after_doubt.txtar`

## How it showed

A model acting as a tester left an order unanswered, gave its opposite, and ran `resend`. A limit was lifted, an ended allowance took 190.00, and a key was added after its revocation. `resend --as` sent every key's orders.

## What caused it

Only a thaw took its opposite out of the outbox.

## How it was fixed

Any order about a limit, an allowance, a key, a freeze or an invitation ends the saved ones about the same, and says so. That comes before it is sent, since its own answer may be lost too.
A retry ends nothing. A registrar may not ask whether an id is a retry, so her order with `--id` [is taken for a new one](resend-raised-a-limit-that-was-lowered-under-an-id.md). `resend --as` sends only that key's.

## What it cost

The saved order is gone even if the later one is refused. An order from another machine cannot end it, so there it lasts until its deadline.
