# Home pays the debt of a thief's purse, if it once booked his load

- Kind: lost data
- State: fixed
- Test: `losses.TestHomePaysNoDebtOfAThiefsPurseWhoseLoadItOnceBooked`

## How it showed

[The search over losses](../loss-search.md) found it among 100,000 random stories.
A thief founded a purse in Ada's name with a forged 503. Before the theft was known, her home restarted and charged her for it.
He forged 503 more, and spent both. After the cure the trustees made her good, and then home took 503 from her for his purse's debt.

## What caused it

The fix for [a retired purse's debt](a-retired-purses-debt-was-never-repaid.md) bounded that debt by the purse's loads, and counted one that home knew only from a correction.

## How it was fixed

Only loads that home's own books made are counted.

## What it cost

A true load that home forgot does not raise the bound, so such a debt may stay with the treasury.
