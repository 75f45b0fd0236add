# A forged load that went home is kept, if level 1 corrected it

- Kind: lost data
- State: open
- Test: `losses.TestAForgedLoadThatWentHomeIsCollectedThoughLevel1CorrectedIt`

## How it showed

[The search over losses](../loss-search.md) found it among 100,000 random stories.
A thief's copy of Ada's home loaded her purse with 7, and a recall took it home. The trustees recovered with e1dfa224, and then switched.
When today's recovery had ended she still had the 7.

## What caused it

Not established. Level 1 makes no debt of forged money that has left an account, and level 2 lets that level's corrections stand.

## What was tried

Nothing yet.

## Known issue

If a forged load went home by a recall, and was corrected before the switch to level 2, the member keeps it and the cooperative bears the loss.
Switch before you correct a theft.
