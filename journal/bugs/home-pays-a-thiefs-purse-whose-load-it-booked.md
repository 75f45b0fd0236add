# Home pays the debt of a thief's purse, if it once booked his load

- Kind: lost data
- State: open
- Test: `losses.TestHomePaysNoDebtOfAThiefsPurseWhoseLoadItOnceBooked`

## How it showed

[The search over losses](../loss-search.md) found it among 100,000 random stories.
A thief founded a purse in Ada's name with a forged 503. Before the theft was known, her home restarted and charged her for it.
He forged 503 more, and spent both. After the cure the trustees made her good, and then home took 503 from her for his purse's debt.

## What caused it

Not established. The booked correction seems to make his anchor count as one that she had loaded, so that its debt is offered for collection.

## What was tried

Nothing yet.

## Known issue

If a thief's forged load was corrected as forgotten before the theft was known, the debt of the purse that he founded can later be collected
from the member whose name it bears. The trustees are asked first. They should approve no `purse_debt` of a member who was made good for a forged load.
