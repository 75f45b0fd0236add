# A freeze that a restore forgot is lost, if a thief then states it again

- Kind: security
- State: open
- Test: `losses.TestAFreezeOutlastsARestoreThoughAThiefsCopyHadStatedItAgain`

## How it showed

In one of 110,000 random stories, a restore forgot that an account was frozen, and only her purse's region remembered. A thief's copy of her home then told that region of the freeze again.
After the cure, no stop was drafted, and both her account and her purse were thawed.

## What caused it

By reading, and not traced: a purse stops listing a lost freeze once home has told of it again. It does not take that up again when the keys that told of it are made void.

## What was tried

Nothing.

## Known issue

If a region's keys are stolen after a restore and before its stops are made, a freeze that the restore forgot can stay forgotten. After a cure, have registrars check the accounts that they had frozen.
