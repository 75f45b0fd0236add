# An interrupted restore left a second ledger on the disk

- Kind: load
- State: fixed
- Test: `node.TestARestoreWithTheLogClearsAwayOneThatWasCutShort`

## How it showed

Each `backup restore --with-log` that was killed left up to a whole ledger in `data/`, and nothing ever named or deleted it.

## What caused it

Each try worked in a directory with a new name.

## How it was fixed

There is one such directory, and each try begins by emptying it.

## What it cost

Nothing.
