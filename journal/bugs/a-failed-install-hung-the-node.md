# One failed write while a snapshot was installed hung the node

- Kind: crash or hang
- State: fixed
- Test: `store.TestInstallReturnsIfTheDiskFillsUnderAFreshlyOpenedStore`

## How it showed

The node ignored SIGTERM, and `backup restore` never ended.

## What caused it

The store flushes before an install, since Pebble's own flush waits for ever on a failed disk. It skipped that when it had counted no writes, and the head that is written at opening was not counted.

## How it was fixed

An install always flushes first.

## What it cost

Nothing.
