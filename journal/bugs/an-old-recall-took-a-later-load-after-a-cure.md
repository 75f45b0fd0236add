# An old recall took a later load after a cure

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnOldRecallTakesNoLaterLoadAfterHomeIsRestoredAndCured`

## How it showed

A tester of [an earlier fix](a-restored-purse-came-home-twice.md) found it, on real processes. Home's backup held a recall with no answer yet. It was answered, and Ada loaded 70 for a new trip.
Home was restored and cured, and reopened before its corrections. The 70 went home with no order of hers.

## What caused it

A cure makes a purse forget which recall it last honoured, since a thief may have used that number. Nothing else told it that the load was later than the repeated recall.

## How it was fixed

A purse keeps the highest index of a load that overtook no recall. It ignores an older recall, if home has lost history since making that.

## What it cost

A field in an account's row, within the store's new format. Suppose that a true recall never arrived, a thief forged a later load of that purse, and home was also restored.
The purse could not tell that load from a true one, so its money stayed there until [recalls were dated](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md).
