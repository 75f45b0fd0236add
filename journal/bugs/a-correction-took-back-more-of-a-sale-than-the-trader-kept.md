# A correction took back more of a sale than the trader had kept

- Kind: lost data
- State: fixed
- Test: `audit.TestWhatATraderRefundedOfASaleThatWasPaidTwiceGoesBackOnce`

## How it showed

Cai refunded 10 of a sale of 15. A restore forgot the payment and the refund, Ada's purse paid the sale, and he refunded 10 of that. He had kept 5 of each,
and the correction [moved 15 to the purse](a-correction-pays-a-sale-that-a-purse-has-paid.md). So he was 5 poorer for the sale, and she 5 richer.

## What caused it

The whole price was moved, unless one payment had been wholly refunded.

## How it was fixed

The credit says how much of it had been refunded. The sum that moves is the price less the smaller of the two refunds, so the trader keeps the price less the larger.

## What it cost

A credit for a sale uses the correction's `spent`, which was zero there.
