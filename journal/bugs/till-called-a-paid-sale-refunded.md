# A till said "Refunded" of a sale that stood paid

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillDoesNotCallASaleRefundedBeforeItHasReadAllItsPayments`

## How it showed

A tester of the clients found it in Chromium. A code was paid twice, and the trader refunded the second payment. After a reload the till said "Refunded" until
it had read back to the first.

## What caused it

The till asked whether it had read all the lines since the sale began only if it had found no payment.

## How it was fixed

It says that a sale is refunded, wholly or partly, only when no line since the sale began is unread. "Paid" does not wait, since an earlier line cannot undo it.

## What it cost

While a till is behind a flood of imports, a refunded sale says "Checking for refunds…".
