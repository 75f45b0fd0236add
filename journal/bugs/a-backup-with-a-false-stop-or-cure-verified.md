# A backup verified with a false stop in it, or with a cure in the wrong place

- Kind: security
- State: fixed
- Test: `audit.TestABackupThatWouldExcuseAnAccountFromItsStopDoesNotVerify`, `audit.TestABackupThatMovesTheCureAmongAPursesLinesDoesNotVerify`

## How it showed

A backup's keeper put in the row which says that an account has been stopped after the next restore, so that its stolen key would not be revoked then.
He also changed how many of a purse's lines came before a cure, so that a theft of 7 was confirmed as 0, or as 27. The deep audit passed them all.

## What caused it

It compared neither with the history.

## How it was fixed

Each such row must come from a stop, and name no later generation than its order did. An order at a purse must count as before the cure if no later word
gave its key, and as after it if such a word had been heard.

## What it cost

Nothing.
