# A purse of level 1 keeps its old rules for as long as it lies idle

- Kind: security
- State: open
- Test: `audit.TestTheSwitchSendsHomeAPurseWithNoAnchor`, `audit.TestCargoOfLevel1ThatLandsAfterTheSwitchLeavesNothingAbroad`, `audit.TestAPurseWithNoAnchorPaysUntilItsRegionHearsThatItIsRetired`,
  `audit.TestRetirementLiftsNoFreeze`, `audit.TestAPurseGoesHomeOnceThoughItsRetirementIsForgotten`

## How it showed

A model that reviewed the levels found that a purse of level 1 still had no anchor a year into level 3. Such a purse has no daily limit, and a thief of three of its home's checkpoint keys can spend it.

## What caused it

Home retires it only at its next load, top-up, allowance or recall, or when the pair is restarted.

## What was tried

The rule is to be that home retires every such purse at the switch to level 4. A model that will not build it wrote the tests first, on books that 0.3 wrote.
It checked that they can be met, with a throw-away loop that retired all purses in the switch's own entry. They say nothing of the size of a step, or of what `upgrade` shows.

Two more stories pass today, and must go on passing: an anchored purse is left alone, and so is one whose owner home has forgotten.

## Known issue

Load such a purse, or call it home.
