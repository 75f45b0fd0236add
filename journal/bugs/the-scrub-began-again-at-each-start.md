# The scrub began again at each start

- Kind: crash or hang
- State: fixed
- Test: `store.TestScrubsThatAreCutShortAfterOneFileStillComeToEveryTable`

## How it showed

By reading. A node that was often restarted never checked the last of its files.

## What caused it

The scrub of the hot state always went in one order.

## How it was fixed

It begins at a random file, as the scrub of history does.

## What it cost

Nothing.
