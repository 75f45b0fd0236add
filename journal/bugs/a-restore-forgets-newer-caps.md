# A restore forgot the caps set since its backup, though other regions had heard from it since

- Kind: security
- State: fixed
- Test: `audit.TestACapSetSinceTheBackupStillHolds`, `released.TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease`, `audit.TestACapThatWasLiftedAfterARollbackStaysLifted`

## How it showed

The trustees capped what Holm takes from Skerry at 50. Holm was restored from an older backup and reopened, and took 100.

## What caused it

Caps are orders in the region's own books, and were only on the disks that were lost.

## How it was fixed

A statement gives the region's caps, and every link and drive already offers a region its own newest statement. A restored region takes back
each cap in it that is tighter than its own, unless the trustees have set that one since. It heeds no keys that the restore's amendment makes void. It keeps the statement, for the deep audit. Any one
honest region can bring it, so a captured one gains nothing by holding it back. [What is left](a-restore-forgets-a-cap-that-nobody-heard-of.md).

## What it cost

The formats of statements and of the store. Caps are no longer private: whoever reads a statement sees them.

The rule of level 1 and its own tests are in 82d4b407, which is bundled. Today only the books that it left are tested. See [one rule set](../one-rule-set.md).
