# An expired order was good again when the region's time went back

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAnOrderThatExpiredInAFalseFutureStaysExpired`, `api.TestAnOrderThatExpiredUnsentStaysSoWhenTheRegionsTimeComesBack`, `cli.clocks.txtar`

## How it showed

The region's clocks were 400 days fast. Ada signed a payment that was good for an hour, and it was never sent. She saw its deadline pass, and paid
afresh. Once the time had come back, the first order was paid too.

## What caused it

An order was judged by the region's time alone, and the same time can come twice. `confirm-time` with an earlier time had the same effect.

## How it was fixed

The region's stamps count the times that its date has gone back. An order names that [era](../../docs/api.md#eras) beside its deadline, and has expired in any later one.
The wallet and the command line name it, and so does a draft that is made within its region's reach. It comes from the region, so a phone's own clock plays no part.

A signed start would not have done: 400 days later the order's hour would have come round again.

## What it cost

The top two bytes of an order's deadline, which were always zero, and a header on every answer. When the time goes back, orders with deadlines that are on their way
are refused, even if they had time left, and drafts must be made and signed again. The command line asks the region before it signs an order with a deadline. [An order that names no era](an-order-with-no-era-revives-when-time-goes-back.md) is judged as before.
