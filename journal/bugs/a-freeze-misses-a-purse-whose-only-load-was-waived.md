# A freeze misses a forgotten purse whose only load was waived

- Kind: wrong answer
- State: fixed
- Test: `losses.TestAFreezeReachesAForgottenPurseWhoseOnlyLoadWasWaived`

## How it showed

[The search over losses](../loss-search.md) found it in one of 100,000 random stories. A forged load opened Ada's true purse, and her own load came back stranded.
Her home was restored from before both. The trustees waived the forged load, and a stop froze her account. The purse went on spending with her newest key.

## What caused it

Home learns of a forgotten purse from the correction that charges a member for its load. A waived one is the treasury's, and `correctPurse` passes it by.
A stop tells only the purses that home knows.

## How it was fixed

Home learns of the purse from the load's correction, whoever bears the charge.

## What it cost

If her keys differ from the purse's founders, the waived load comes home to her, as it would have if home had known of a purse.
