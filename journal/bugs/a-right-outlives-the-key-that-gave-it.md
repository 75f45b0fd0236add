# A right outlives the key that gave it

- Kind: security
- State: open
- Test: `losses.TestNoRightOutlivesAMembersKey`, `losses.TestNoRightOutlivesAnOfficersKey`

## How it showed

Testers, which were models, found single cases. The judge then played every lasting thing against every way to lose a key. Its list `outlivingRows` has the rows that still fail.

## What caused it

Most grants do not record the key that made them, and each way to lose a key has its own list of what it ends.

## What was tried

Nothing yet, for the rows that are listed.

## Known issue

After a theft, have two registrars recover the account. Suspend an officer before dismissing her.
