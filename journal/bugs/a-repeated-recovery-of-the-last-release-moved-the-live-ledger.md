# Repeating a recovery that the last release began moved the live ledger

- Kind: lost data
- State: fixed
- Test: `recover.TestANoteThatNamesNoBackupIsKnownByWhereItsRestoreEnded`

## How it showed

A model acting as a tester restored five machines with 5bbbacc2, reopened the region, and repeated the same `recover --set-aside` with the new program. The region came back without an acknowledged 40.00.

## What caused it

[The fix that made `recover` heed another backup](recover-kept-an-earlier-runs-backup.md) compared a field that older notes lack.

## How it was fixed

Such a note is compared by the place to which its machine was restored.

## What it cost

Nothing. No release had it.
