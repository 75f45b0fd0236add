# A refund that follows a forgotten one comes back whole

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAWholeRefundThatFollowsAForgottenPartLeavesASalePaidOnce`

## How it showed

A tester found it. Home paid a sale of 15, and Cai refunded 5. Holm was restored, forgot the refund, and was reopened before its corrections. Cai refunded all 15, and Ada's purse paid the sale again.
The 15 came back, the correction charged the 5, and Cai had 25.

## What caused it

Ada's region rightly refuses a refund that would exceed its payment, and can only refuse it whole. Holm cannot know how much would fit until its corrections are made.

## What was tried

Such a refund was made to leave again, as a cancelled one does, less whatever Holm knew to be too much. Before the correction it knows of nothing, so the same 15 went to and fro for ever:
the test ended with "the regions never fall quiet". It was not kept.

A correction could send the rest, but refunds by corrections [caused three worse bugs](two-other-regions-pay-one-sale-across-a-restore.md). To credit a part of an export needs a new kind of verdict.
`audit.TestATraderWhoseWholeRefundCameBackCanRefundTheRestOfTheSale` shows that the trader can put it right.

## How it was fixed

[Recovery was redesigned](../recovery-by-cases.md). A payment that the trader ordered wholly refunded ranks last among those of its sale, so an adjustment returns what is left of it.

## What it cost

Nothing beyond that design.
