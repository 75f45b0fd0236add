# A restore brings back a key that was revoked since the backup

- Kind: lost data
- State: open
- Test: `audit.TestAKeyRevokedSinceTheBackupStaysRevoked`

## How it showed

Ada revoked a stolen phone, and her region was then restored from an older backup. Once the fence was lifted, the phone spent her money.

## What caused it

The revocation was only on the disks that were lost. The same holds for a freeze or a recovery, and for a revocation made at a purse.

## What was tried

Purses are now protected by their homes' records. For an account at home there may be no record left anywhere, and the restored books are
then exactly those of a region where no key was revoked. The only safe rule would be to freeze every account until a registrar has seen its
holder, since a recovery can replace even a sole key. That was not done.

One record can survive: a region where the member has a purse was told of the revocation, and keeps it. Carrying that home in its
confirmation has not been tried.

## Known issue

After a whole region is restored from a backup, keys that were revoked since that backup work again in its own accounts. Members and
registrars must make those revocations, freezes and recoveries again before the fence is lifted.
