# A purse of level 1 keeps its old rules for as long as it lies idle

- Kind: security
- State: fixed
- Test: `audit.TestTheSwitchSendsHomeAPurseWithNoAnchor`, `audit.TestCargoOfLevel1ThatLandsAfterTheSwitchLeavesNothingAbroad`, `audit.TestAPurseWithNoAnchorPaysUntilItsRegionHearsThatItIsRetired`,
  `audit.TestRetirementLiftsNoFreeze`, `audit.TestAPurseGoesHomeOnceThoughItsRetirementIsForgotten`

## How it showed

A model that reviewed the levels found that a purse of level 1 still had no anchor a year into level 3. Such a purse has no daily limit, and a thief of three of its home's checkpoint keys can spend it.

## What caused it

Home retired it only at its next load, top-up, allowance or recall, or when the pair was restarted.

## How it was fixed

Home [retires every such purse](../one-rule-set.md#retiring-old-purses) after the switch to level 4, and its money goes home.
A model that did not build that wrote the tests first, on books that 0.3 wrote.

## What it cost

A traveller who has not loaded her purse since level 1 loses the use of it in the middle of a trip. `upgrade` counts such purses, and the wallet warns her.
One whose owner home has forgotten is never retired, and keeps its old rules until she empties it.
