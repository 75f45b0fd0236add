# A doctored backup could change which of a peer's words on keys count

- Kind: weak check
- State: fixed
- Test: `audit.TestABackupThatMisstatesWhenAPeerWasRestoredOrRobbedDoesNotVerify`, `audit.TestABackupThatMisstatesWhichKeysAPursesHomeRevokedDoesNotVerify`

## How it showed

The deep audit passed books that misstated when a peer had been restored or robbed. Those places decide which revocations stand at its members' purses, and whose
spending is repaid as a thief's.

## What caused it

They are rows that nobody signs, and the audit took them as given.

## How it was fixed

It works them out from the charter. It also holds the keys that a purse has as revoked at home to what home signed: each was named, and none that the last word named is missing.

## What it cost

The audit keeps those names in memory.
