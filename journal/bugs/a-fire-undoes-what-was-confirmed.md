# A fire undoes what was confirmed

- Kind: lost data
- State: open
- Test: `losses.TestWhatWasConfirmedOutlastsAFire`, `losses.TestWhatWasImportedOutlastsAFire`, `losses.TestNoMoneyLeavesAnUnreconciledRegion`

## How it showed

Testers, which were models, found single cases. The judge then played every kind of order and import with the follower away. Its list `burntRows` has the rows that still fail.

## What caused it

What waits for the follower is a list, and so is what an unreconciled region may not send.

## What was tried

Nothing yet, for the rows that are listed.

## Known issue

Mend or replace a follower that is away. After a restore, give recalls and confinements again, and ask shops for credits from abroad that they no longer see.
