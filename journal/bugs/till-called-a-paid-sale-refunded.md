# A till said "Refunded" of a sale that stood paid

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillDoesNotCallASaleRefundedBeforeItHasReadAllItsPayments`, `web.TestATillThatHasLostItsFeedDoesNotCallASaleRefunded`

## How it showed

A tester of the clients found it in Chromium. A code was paid twice, and the trader refunded the second payment. After a reload the till said "Refunded" until
it had read back to the first. A tester of that fix found that a till which was "Reconnecting" went on saying "Refunded" after the code was paid again.

## What caused it

The till asked whether it had read all the lines since the sale began only if it had found no payment. Nor did it ask whether its feed was live.

## How it was fixed

It says that a sale is refunded, wholly or partly, only when it has read every line that it knows of since the sale began, and its feed has spoken within
three seconds. "Paid" does not wait, since an earlier line cannot undo it. Those three seconds [have a fix of their own](a-tills-refunded-could-be-seconds-old.md).

## What it cost

While a till is behind a flood of imports, or is not live, a refunded sale says "Checking for refunds…".
