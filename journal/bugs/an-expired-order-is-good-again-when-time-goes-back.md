# An expired order is good again when the region's time goes back

- Kind: wrong answer
- State: open
- Test: `ledger.TestAnOrderThatExpiredInAFalseFutureStaysExpired`

## How it showed

The region's clocks were 400 days fast. Ada signed a payment that was good for an hour, and it was never sent. She saw its deadline pass, and paid
afresh. Once the time had come back, the first order was paid too.

## What caused it

An order has a deadline and no start, and is judged by the region's time alone. `confirm-time` with an earlier time has the same effect.

## What was tried

A pass that ends more than a day ahead is refused, so one from a false future is good only on its last day (`internal/api/passes_test.go`).
An order may rightly have a distant deadline. To refuse deadlines in the span that was abandoned would refuse honest orders after a short jump.
A signed start would change the order's format, and has not been tried.

## Known issue

If a region's time was wrongly ahead and is put back, an order that expired unsent in the meantime can be paid after all. An order that the region
had refused as late stays refused, so send a doubtful one again and get that answer before paying afresh.
