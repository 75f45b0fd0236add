# A new recall was taken for an old one after a rollback

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallMadeAfterARollbackIsNotTakenForAnOldOne`

## How it showed

A tester of [an earlier fix](an-old-recall-took-a-later-load-after-a-cure.md) found it, on real nodes. Home was rolled back past a load that had arrived, and Ada then asked for her purse.
She was told that it would come home, and it stayed.

## What caused it

That fix took the forgotten load for a later one, after any loss of history. Only a cure needs that rule, since otherwise the purse remembers which recalls it has honoured.

## How it was fixed

The rule holds only for a recall from before a cure. [What was left](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md).

## What it cost

Nothing.
