# Known rot was forgotten at a restart

- Kind: lost data
- State: fixed
- Test: `store.TestKnownRotIsRememberedAcrossARestartUntilItIsMended`

## How it showed

By reading. Until its next scrub, a restarted node offered a rotten volume as one of three sound copies, and did not mend it.

## What caused it

The list of rotten files was in memory alone.

## How it was fixed

Each has a note in the store's directory until it is mended.

## What it cost

Nothing.
