# A thief's revocation at a purse stands if its home was restored too

- Kind: security
- State: open
- Test: `audit.TestAThiefsRevocationIsUndoneThoughHomeWasRestoredToo`

## How it showed

A thief gave Ada's purse a key, and revoked hers with it. Her home was then restored from a backup as well as cured, and her key stayed revoked there.

## What caused it

A revocation is undone only if home is sure that it never had the key that made it. A restored home is not.

## What was tried

To undo it all the same. `audit.TestNoCureBringsBackAKeyThatItsOwnerRevokedAtAPurse` then shows a stolen phone spending the purse.

## Why no fix is possible

In one story Ada adds a device after the backup, and revokes her stolen phone with it at the purse. In the other a thief signs the very same record about a
device of his own, and gives the very same order. After the restore, every region's books are the same in both. The old key must come back in the second and
must not in the first.

## Known issue

If a region is both robbed of its keys and restored from a backup, a member whom the thief locked out of a purse stays so. She loses nothing: she adds a new
device at home, or sends the purse home from there. The corrections may revoke that key at home too, or freeze her account until a registrar recovers it.
