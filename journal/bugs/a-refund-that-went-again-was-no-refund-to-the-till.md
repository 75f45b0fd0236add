# A refund that went again was no refund to the till

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestARefundThatGoesAgainStillNamesItsPayment`

## How it showed

A tester of the clients found it, in a browser. A trader refunded a sale of 7 in a split, the buyer's purse paid it again, and he cancelled the refund, which then
[left again](a-refund-that-came-back-left-a-sale-paid-twice.md). He held 7, but his till said that the code was overpaid by 7. He refunded that too, had nothing, and the till said "Paid".

## What caused it

The second export did not name the line that it refunds. So the till took the return for the end of the refund, and the new export for some other payment.

## How it was fixed

It names the same line as the first.

## What it cost

Nothing.
