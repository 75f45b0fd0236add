# A migration revived the orders that an old restore had voided

- Kind: lost data
- State: fixed
- Test: `migrate.TestWhatAnOldRestoreVoidedStaysVoid`

## How it showed

A region was restored under e59a708 and then migrated. Its lines went from `7@g1` back to `7`, so a number kept from the lost history passed for a present one.
Reading why showed worse: an order that the lost history had paid, and a correction had charged for, would be carried out again if it were retried.

## What caused it

The new charter is a founding one, with no amendment to tell of the restore, and the opening did not tell of it either.

## How it was fixed

The opening gives the generation that the last restore began, and the one after which the history is named.

## What it cost

Nothing.
