# A trader's refund of a stolen payment was repaid too

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A tester of sales suspected it, and a test bore that out. A thief's key paid a trader 15 from Ada's purse of 40, and the cooperative repaid it. The trader then refunded 10.
The purse held 50, and no later corrections took anything back. If the refund came first, the trustees were asked to repay all 15.

## What caused it

A confirmation counted what the thief had spent, and not what had come back. A refund only made a repayment doubtful.

## How it was fixed

What has been refunded of his payments, from any region and at any time, counts against the theft. So it is not repaid, or the next corrections charge it.
A purse is left for the next round while a refund to it is about to be corrected, since he may have forged that.

## What it cost

She has both until the purse's region next confirms and is corrected, and nothing prompts the trustees to do that. A long purse's stretches go on past the cure, and a corrected refund needs a second round.
It left [a miscount](a-thiefs-payment-was-miscounted-if-a-correction-moved-its-sale.md) where a correction had also moved the sale back to the purse. No format changed.
