# The rest of a corrected sale could not be refunded

- Kind: wrong answer
- State: fixed
- Test: `audit.TestTheRestOfAPaymentCanBeRefundedOnceARefundTooManyHasComeBack`, `audit.TestBothEndsOfAnAdjustmentNameThePaymentWhoseRefundItBringsBack`, `web.TestAnAdjustmentThatBringsARefundBackLowersWhatIsShownAsRefunded`

## How it showed

A model acting as a tester found it. Two histories each refunded 10 of 15, and [an adjustment brought one back](a-refund-made-again-cost-the-whole-price.md). The last 5 was refused as too much.

## What caused it

Both regions counted the two refunds, and not the adjustment.

## How it was fixed

From level 3 the payee's region, the payer's and the deep audit each subtract it. Its lines are `about` the payment, so the till, the wallet, a plain phone and the command line subtract it too.

## What it cost

Level 2 still refuses the rest, which must go as a payment.
