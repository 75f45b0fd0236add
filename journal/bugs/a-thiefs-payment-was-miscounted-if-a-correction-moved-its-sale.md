# A thief's payment was miscounted if a correction also moved its sale

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A developer noted it as a cost of an earlier fix, and a test bore that out. Ada paid a sale of 15 from home, and Cai refunded 5. Holm forgot both, and a thief paid the same sale from her purse.
Cai refunded 8 of that, and the correction moved 10 back to the purse. The trustees were still asked to repay 5. If Cai refunded all of the thief's payment and the sale was paid again, they were asked to repay 15.

## What caused it

What the correction had not moved was counted as stolen, and its refunds counted against that only while their sum fitted. Once the sale was paid again, what had been moved was no longer found.

## How it was fixed

Such a correction and the refunds before it always make up the whole payment. So neither that payment nor its refunds are counted.
The sale can be paid again only once the payment is wholly refunded, and then both are counted in full.

## What it cost

Nothing. No format changed.
