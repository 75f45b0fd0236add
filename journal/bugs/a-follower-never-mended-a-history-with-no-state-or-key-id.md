# A follower never mended a history with no state and no key id

- Kind: crash or hang
- State: fixed
- Test: `node.TestAFollowerBeginsAgainIfItsStateAndItsKeyIDAreLost`

## How it showed

A model acting as a tester found it on real nodes. After the state and `key-id.json` were deleted, the follower took no new base, even after a restart, and no export settled.

## What caused it

A history with no key id was closed only if it had a state. Its volumes made each base fail for want of the key, and the follower chose it again.

## How it was fixed

Any encrypted file closes a history that has no key id, so the follower begins another.

## What it cost

The volumes are fetched again, and the old history stays on the disk.
