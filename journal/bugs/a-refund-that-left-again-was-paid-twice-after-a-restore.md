# A refund that left again was paid twice after a restore

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARefundThatTwoHistoriesSendAgainIsCreditedOnce`

## How it showed

A tester of the day's fixes found it. A trader refunded a sale of 15, the buyer's purse paid it again, and he cancelled the refund. It came back, left again and was credited. His region was then restored
to before it came back, and was reopened before it was corrected. The refund came back and left once more, and the correction charged him for the one that had been forgotten. The buyer had 30, and he had nothing for the sale.

## What caused it

[A refund that comes back leaves again](a-refund-that-came-back-left-a-sale-paid-twice.md) under a new index, in each history that sees it return. Nothing told the buyer's region that two were the same.

## How it was fixed

By [the rule that refunds stay within their payment](a-payment-was-refunded-twice-across-a-restore.md), made the same day. A refund leaves again only if its payment was wholly refunded,
so the buyer's region refuses the second as `already_refunded`, and the correction takes back what that returns to the trader.
A refund in parts [could still fall short](a-refund-in-parts-falls-short-across-a-restore.md), but never exceeded its payment.

## What it cost

Nothing more. The trader holds both payments from the refusal until the correction.
