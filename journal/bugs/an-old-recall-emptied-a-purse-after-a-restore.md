# An old recall emptied a purse after its home was restored

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnOldRecallTakesNoLaterLoadAfterHomeIsRestored`

## How it showed

A tester of the operator's tools found it, on real processes. After home's backup, Ada loaded her purse, had it sent home, and loaded it for a new trip. Home was restored, and the
purse was emptied with no order of hers.

## What caused it

The backup's last word was an older recall, and home repeated it. The purse passed over only the very recall that it had honoured last.

## How it was fixed

The purse passes over every recall that is no newer than that one. And once a later load has been corrected, home no longer holds the recall to be the last word.

## What it cost

If a fork loses a recall that was honoured, one with a lower number in the history that goes on was passed over too, until [recalls were dated](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md).
