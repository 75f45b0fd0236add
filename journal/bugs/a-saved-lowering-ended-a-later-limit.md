# A saved lowering of a limit ended a later, higher one

- Kind: wrong answer
- State: fixed
- Test: `later_orders.txtar`

## How it showed

A model acting as a tester had a limit of 100, left an order for 5 with no answer, and set 80. `resend` then set 5.

## What caused it

[A saved lowering was kept past any higher limit](a-refused-order-dropped-a-saved-revocation.md), since a raise waits a day. So the two were applied out of turn.

## How it was fixed

The higher limit is refused until `resend` has the answer to the lower. A retry of a decided id still gets its receipt.

## What it cost

The member runs `resend` first, and her higher limit then waits its day.
