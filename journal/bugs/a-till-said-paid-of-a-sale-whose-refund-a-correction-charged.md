# A till said Paid of a sale whose refund a correction had charged

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillDoesNotCallASalePaidThatACorrectionMayHaveTakenBack`

## How it showed

A tester found it. A trader refunded a sale from another island, a restore forgot the refund, and a correction charged him for it. His till went from Refunded back to Paid, and its takings counted the sale.

## What caused it

The till heeded only corrections that credit. One that charges does not say whether it is for a refund, or for which sale.

## How it was fixed

If the correction of an export has charged the stall since a payment, and no more than that payment, the till says that the sale may have been taken back. The takings give the day's charges apart.
The till goes by the account's lines. A stall that holds nothing when it is charged gets no such line, and its till still goes by what the restored ledger remembers.

## What it cost

After such a charge, an earlier sale that it was not for is in doubt too. Later sales are not.
