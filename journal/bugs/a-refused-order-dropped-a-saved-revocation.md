# A refused order dropped a saved revocation

- Kind: security
- State: fixed
- Test: `later_orders.txtar`

## How it showed

A model acting as a tester found it, in two runs of two. A revocation or a freeze was saved with no answer. A later order about the same thing was refused, and `resend` then had nothing to send.
A raise of a limit, which waits a day, dropped a saved lowering too. The same tester found `--region Skerry` refused for an account in skerry.

## What caused it

[The fix of `resend`](resend-undid-a-later-order.md) dropped every superseded order before it sent the later one.

## How it was fixed

An order that protects money stays until the later one has its receipt, and a member's raise never takes the place of her lowering. The first version kept saved raises too, and a second tester had `resend` undo a lowering with one.
Regions' names are compared in any case.

## What it cost

If the later order's answer is lost too, `resend` sends both, and may leave the protection in force.
