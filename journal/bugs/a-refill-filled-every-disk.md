# A refill filled every disk, and shut members out

- Kind: crash or hang
- State: fixed
- Test: `node.TestOldVolumesTakeNoneOfTheRoomThatMembersNeed`, `node.TestABackfillFetchesOnlyWhatTheDiskHasRoomFor`

## How it showed

A tester, which was a model, lost an archive of 42 MiB, and refilled nodes with 24 MiB free. All five filled to the last byte, and members' payments failed. A spare with no `archive` setting filled itself from its peers in the same way, and stopped serving.

## What caused it

Neither the taking of a volume nor the backfill looked at the floor.

## How it was fixed

A node takes or fetches an old volume only with a quarter of its floor to spare above that. It fetches one that has three copies elsewhere only with as much to spare before its disk is low, and otherwise raises `disk_filling` with the reason.
`backup refill` and `recover` send to the nodes with room, and wait while volumes leave for the archive. They give up after four timeouts with none taken.

## What it cost

A node whose disk is near its floor stays without old history until it has room, an archive, or a lower `disk_floor_mib`.
