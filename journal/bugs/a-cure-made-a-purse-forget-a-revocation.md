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

When home restates the purse, it [names the keys that it has revoked](restore-revives-a-key-whose-revocation-overtook-a-load.md), under its new keys.

## What it cost

Longer visitor changes, and a row at the purse for each key that they name.
