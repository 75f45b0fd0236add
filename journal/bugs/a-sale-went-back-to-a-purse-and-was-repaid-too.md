# A thief's payment went back to a purse, and was repaid too

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

Holm forgot home's payment of a sale, and a thief's key then paid the same sale from Ada's purse. The correction [moved the 15 back](a-correction-pays-a-sale-that-a-purse-has-paid.md)
to the purse, and the cooperative also repaid it as stolen. The purse ended with 75 of its 60.

## What caused it

What a thief spent is summed without the lines of corrections.

## How it was fixed

The books note how much of that payment went back, and the sum leaves it out. A robbed purse is amended only once its owner's forgotten payments for sales have been credited.

## What it cost

A row for each such sale. A robbed purse whose owner has such a payment waits for a second round of corrections, which the plan asks for.
