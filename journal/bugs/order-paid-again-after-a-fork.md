# An order was paid again after the cure for a fork

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnOrderCorrectedAfterAForkIsNotPaidAgain`

## How it showed

A region was rolled back, and the trustees restarted it. A correction charged Ada for a payment that it had forgotten. Her outbox then sent
the same order again, and she paid twice.

## What caused it

Only an amendment that named a fence made the orders of earlier generations void. The restart that ends a fork names none.

## How it was fixed

Any restart of a region under the keys that it had says that it lost a history, and so voids the orders signed before it. The cure for
stolen keys does not, since no correction after it charges a payer.

## What it cost

After such a restart, an order that was signed before it and not yet carried out is rejected as `before_restore`, and must be signed again.
