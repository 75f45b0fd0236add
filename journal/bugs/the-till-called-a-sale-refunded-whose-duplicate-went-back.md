# The till called a sale refunded when only its duplicate had gone back

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillDoesNotCallASaleRefundedWhoseDuplicateAnAdjustmentReturned`

## How it showed

A model suspected it from the code, and another showed it with lines that were made to look so. A sale is paid twice across a loss. A correction credits the forgotten payment, and an adjustment or the trader returns the other. The sale's screen said "Refunded", though the stall had kept the price.

## What caused it

A correction's line does not bear the sale's memo, so the till saw one payment and its return.

## How it was fixed

While less than the price is kept of a sale, and a correction has credited that price since it began, the till says that it may be paid, and to ask. It already did so for a sale with no payment.

## What it cost

The till says the same of a sale that was truly refunded, if another's correction has its price.
