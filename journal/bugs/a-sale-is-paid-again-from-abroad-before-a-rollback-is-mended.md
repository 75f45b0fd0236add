# A sale was paid again from abroad before a rollback was mended

- Kind: wrong answer
- State: fixed
- Test: `audit.TestASaleThatAnotherRegionPaidAgainBeforeTheNewGenerationIsPaidOnce`, `audit.TestACorrectionRefundsNoSaleWhoseOtherPaymentIsAboutToBeTakenBack`,
  `audit.TestACorrectionRefundsNoSaleWhoseOtherPaymentWasForged`, `audit.TestACorrectionRefundsNoSaleWhoseOtherPaymentWasRefundedAndThatForgotten`

## How it showed

The developer who fixed [its neighbour](two-other-regions-pay-one-sale-across-a-restore.md) found it. Ada paid Cai's code on Holm from home, and again from her purse on a third island.
Holm went back with no fence, forgot the first, and imported the second. Then the trustees began a new generation, and a correction credited the first. Cai had both.

## What caused it

A correction refunded its credit only if the other payment was of the open generation. An older one may have been forged, or sent back or refunded by the forgotten history.
To refund the credit then would leave Cai with neither, and Holm's own books cannot tell.

## How it was fixed

The plan looks for other payments of the sale in the region's own confirmations, and withholds the credit until their sources have confirmed.
If one is neither to be taken back nor wholly refunded, the credit says that it stands, and is refunded. Otherwise the trader keeps the credit.

## What it cost

Such a credit waits for the third island, and so does the buyer's refund. The trader has the other payment meanwhile. Every credit for a sale waits for the region's own confirmation
of all its peers, which is one file. A correction has one more flag, which older nodes would not parse, and the plan reads those confirmations once more.
