# A treasury's payment abroad was paid twice

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestATreasurersRetryWithAFreshDeadlinePaysOnce`

## How it showed

A second treasurer sent a colleague's payment again, under the same id and with `deliver_by` worked out afresh. It was paid a second time.

## What caused it

Officers may share an id unless the order says the same as one already carried out. That comparison left out the order's deadline, but not
the payment's.

## How it was fixed

The comparison leaves out both. No other field of an order that moves money comes from a clock.

## What it cost

Nothing.
