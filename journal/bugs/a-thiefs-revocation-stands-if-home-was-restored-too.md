# A thief's revocation at a purse stands if its home was restored too

- Kind: security
- State: fixed
- Test: `audit.TestAThiefsRevocationIsUndoneThoughHomeWasRestoredToo`

## How it showed

A thief gave Ada's purse a key, and revoked hers with it. Her home was then restored from a backup as well as cured, and her key stayed revoked there.

## What caused it

A revocation is undone only if home is sure that it never had the key that made it. A restored home is not.

## What was tried

To undo it all the same. `audit.TestNoCureBringsBackAKeyThatItsOwnerRevokedAtAPurse` then shows a stolen phone spending the purse.

## Why no fix seemed possible

In one story Ada adds a device after the backup, and revokes her stolen phone with it at the purse. In the other a thief signs the very same record about a
device of his own, and gives the very same order. After the restore, every region's books are the same in both. The old key must come back in the second and
must not in the first.

## How it was fixed

The argument assumed that the thief can sign the same record as she does. [From level 2 he cannot](../purse-anchors.md): he has no key of her purse to revoke with.
A revocation that he forges in home's name is void after the cure. If home was restored too, the trustees are asked about it, and ask her.

## What it cost

Each load carries the proof of its keys.
