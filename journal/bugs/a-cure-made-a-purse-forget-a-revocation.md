# A cure made a purse forget a revocation, and a restore brought the key back

- Kind: lost data
- State: fixed
- Test: `audit.TestARevocationOutlastsARestartOfItsHomeAndThenARestoreFromAnOlderBackup`

## How it showed

Ada revoked a stolen phone, and Holm, where she has a purse, was told. Her region was cured of stolen keys, and later restored from a backup older than the revocation.
The phone spent both the account and the purse. So it did if Holm first learnt of the revocation after one restore, and a second used an older backup.

## What caused it

A cure voids the revocations that rest on the old keys, and a key that is missing after a restore may just have been forgotten. Nothing made such a revocation good again.

## How it was fixed

After a cure, and now after a restore too, home lists every key that an account has had before it restates the purse. A key that is in that list, and is missing from a later word, is revoked for good.

## What it cost

One more control record for each purse that a region restates, once it has lost history. A table, whose row for a purse lasts from the list until the next word, and one more read for each load and visitor change.
