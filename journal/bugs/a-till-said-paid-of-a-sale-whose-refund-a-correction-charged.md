# A till said Paid of a sale whose refund a correction had charged

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillDoesNotCallASalePaidThatACorrectionMayHaveTakenBack`, `audit.TestATraderWhoHoldsNothingIsToldThatTheRefundOfASaleWasCharged`

## How it showed

A tester found it. A trader refunded a sale from another island, a restore forgot the refund, and a correction charged him for it. His till went from Refunded back to Paid, and its takings counted the sale.

## What caused it

The till heeded only corrections that credit. One that charges does not say whether it is for a refund, or for which sale.

## How it was fixed

If the correction of an export has charged the stall since a payment, and no more than that payment, the till says that the sale may have been taken back. The takings give the day's charges apart.
A stall that held nothing used to get no line for the charge. It now gets one of zero, which the till heeds too.

## What it cost

After such a charge, an earlier sale that it was not for is in doubt too. Later sales are not. The line of zero is part of format 12 of the store.
