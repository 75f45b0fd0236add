# A backup that was copied without its empty folders was disowned

- Kind: crash or hang
- State: fixed
- Test: `backup.TestADirectoryThatWasCopiedWithoutItsEmptyFoldersIsAddedTo`

## How it showed

A tester, which was a model, moved a young region's backup with a tool that copies no empty folder. `backup verify` passed it, and `backup make` said that it held other things than backups.

## What caused it

A directory was known by its folder `volumes`, which is empty until a volume closes.

## How it was fixed

The note of its keys will do as well.

## What it cost

Nothing.
