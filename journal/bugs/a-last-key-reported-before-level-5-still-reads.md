# A last key that was reported before level 5 still reads

- Kind: security
- State: open
- Test: `ledger.TestALastKeyThatWasReportedBeforeLevel5ReadsNothingAfterTheSwitch`

## How it showed

A tester, which was a model, had a member and her stolen phone revoke each other under 0.4, so that home froze the account. After the switch to level 5 the phone still read each new line.

## What caused it

Home revokes a last key only if the report arrives at level 5, and no purse repeats one at the switch.

## What was tried

Two cures were weighed, and there was no time to build either. Reads could heed the wait for a recovery, but a stop sets that on accounts whose keys are sound too. Purses could repeat their reports after the switch, which needs a sweep in bounded steps.

## Known issue

The key cannot spend. It stops reading when two registrars recover the account, which she needs anyway.
