# A refund that was made again cost the trader the whole price

- Kind: lost data
- State: fixed
- Test: `losses.TestARefundThatWasMadeAgainAndNoLongerFitsGoesBackWhole`, `audit.TestNoMoreThanAPaymentIsRefundedThoughARestoreBringsBackARefundThatBothForgot`

## How it showed

A review found that a test had been weakened to accept it, and a model acting as a tester showed it on real nodes. A trader refunded 10 of 15. Both regions forgot that, he did so again, and a later restore brought the first back. He was left with nothing, though in each history he had kept 5.

## What caused it

The buyer's case took back only what exceeded the price.

## How it was fixed

The target counts the largest sum of whole refunds that fits in the payment, since one ledger would have refused the others whole. The loss search has a new move, a family and a clause for it.

To take the largest refunds first would be simpler. But a lying peer could then lower the sum by adding a refund: 7 and 7 fit in 15, and with a 9 only that would.

## What it cost

Refunds that fit together all stand, since nothing says that one repeats another. Among refunds with over 1,024 different sums, the price is the bound. A case that was settled by the old target opens again for the difference.
