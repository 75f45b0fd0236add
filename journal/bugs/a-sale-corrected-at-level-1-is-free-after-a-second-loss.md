# A sale that level 1 corrected can be free after a second loss

- Kind: lost data
- State: open
- Test: `losses.TestASaleThatLevel1CorrectedIsChargedAfterASecondLoss`

## How it showed

The loss search failed one of 100,000 fresh stories, 4,000 of each family from seed 2027010900000. A sale is paid from home, and the trader's region is rolled back. The member pays again from her purse.
Level 1's corrections credit the first payment, and return one of the two to the purse. The history of her home that paid is then cured as a thief's copy. The trader has 15, and she has lost nothing.

## What caused it

It is not traced to a line. The second round of corrections books nothing in either region, though the first had credited an export that home no longer has.
The story ends well without the purse's payment, with a plain restore for the cure, or at today's level.

## What was tried

Nothing yet.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
