# A restore forgets the caps and issues made since its backup

- Kind: security
- State: open
- Test: `audit.TestACapSetSinceTheBackupStillHolds`

## How it showed

The trustees capped what Holm takes from Skerry at 50. Holm was restored from an older backup and reopened, and took 100.

## What caused it

Caps and issues are orders in the region's own books, and were only on the disks that were lost. Nothing asks for them before the fence is lifted.

## What was tried

Both can now be given again behind the fence, and the runbook says to. Nothing enforces it. The order that lifts the fence could be refused
until a cap has been stated for every peer, if only as none. That has not been tried.

## Known issue

A region that is restored from a backup forgets the caps and issues made since. The trustees must approve them again before they lift the
fence, and nothing stops them if they forget.
