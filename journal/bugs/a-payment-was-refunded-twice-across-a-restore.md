# A payment was refunded twice across a restore

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPaymentIsNotRefundedTwiceThoughTheCorrectionsComeAfterTheFence`, `audit.TestARefundThatACorrectionCreditedCountsAgainstALaterOne`, `audit.TestAForgedRefundThatIsTakenBackLeavesRoomForTheTrueOne`

## How it showed

A tester of the operator's tools found it. A trader refunded a payment from another region, and her region was restored to before the refund. Its fence was lifted before it was corrected, so the payment looked
unrefunded, and she refunded it again. The correction then charged her for the first refund too.

## What caused it

Only the trader's region counted the refunds of a payment, and it cannot know whether corrections are still to come.

## How it was fixed

A refund gives its payment's amount. The payer's region sums the refunds that it credits, and refuses one that would exceed that, as `already_refunded`. Corrections count in that sum.

## What it cost

Formats: a refund's export is a few bytes longer, and there is a new verdict. Both are part of version 4 of slices. The payer's region keeps a row for each export that has been refunded.

The second refund is accepted, and comes back later. It comes back whole, even if part of it would have fitted.
