# A repeated load called cargo intact that was not on the drive

- Kind: wrong answer
- State: fixed
- Test: `drive.TestALoadAfterAFailedSyncPutsTheCargoOnTheDrive`, `drive.TestCargoThatALoadFindsIsOnTheDriveWhenItIsCalledIntact`

## How it showed

A load was killed, or a sync failed, and the operator loaded again. The second load said that the cargo was intact, and the boat
sailed empty.

## What caused it

It read the first load's files from the kernel's cache.

## How it was fixed

A file whose sync fails is deleted. A load syncs each file that it finds, and on Linux drops it from the cache, before it reads
it.

## What it cost

A repeated load reads its earlier cargo from the drive itself.
