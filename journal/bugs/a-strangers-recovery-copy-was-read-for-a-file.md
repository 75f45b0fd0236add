# A stranger's recovery copy was read in place of a sound file

- Kind: security
- State: fixed
- Test: `durable.TestAnotherUsersRecoveryCopyNeverStandsInForAFile`

## How it showed

In a directory like `/tmp`, one user put a file named as a recovery copy beside another's draft, key or charter. `durable.ReadFile` returned the stranger's content.

## What caused it

[A copy stands in](a-file-must-be-put-back-by-hand-after-a-kill-and-a-pull.md) if its name gives the file's size and time, and another checksum. Anyone who can list the directory can make up such a name.

## How it was fixed

A copy stands in only for a file of the same owner. On FAT all files have one owner.

## What it cost

Nothing. The test needs root, to give a file away, and is skipped without.
