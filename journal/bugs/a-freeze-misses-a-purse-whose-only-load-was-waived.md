# A freeze misses a forgotten purse whose only load was waived

- Kind: wrong answer
- State: open
- Test: `losses.TestAFreezeReachesAForgottenPurseWhoseOnlyLoadWasWaived`

## How it showed

[The search over losses](../loss-search.md) found it in one of 100,000 random stories. A forged load opened Ada's true purse, and her own load came back stranded.
Her home was restored from before both. The trustees waived the forged load, and a stop froze her account. The purse went on spending with her newest key.

## What caused it

By reading: home learns of a forgotten purse from the correction that charges a member for its load. A waived one is the treasury's, and `correctPurse` passes it by.
A stop tells only the purses that home knows.

## What was tried

Nothing yet. A stop rests on a purse at its peer, so it could have home found that purse, and tell it.

## Known issue

If a thief of a region's keys opens a member's purse with a forged load, a restore forgets that purse, and the trustees waive the load,
her home region does not know of the purse. A freeze or a revocation there does not reach it until she next loads it.
