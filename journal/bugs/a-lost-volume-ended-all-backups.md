# A region that had lost a volume could never be backed up again

- Kind: crash or hang
- State: fixed
- Test: `node.TestARegionThatHasLostVolumesForGoodIsStillBackedUp`, `backup.TestABackupSaysWhichVolumeItLacksUntilALaterOneBringsIt`, `backup.TestABackupWithAllThatIsLeftOfAVolumeIsNotAddedTo`, `nightly.txtar`

## How it showed

An [independent review](../reviews/salvage-and-hidden-commits.md) found it. A region was restored from a salvage that lacked a volume which no disk had. It paid as before, but every node answered `backup make` with `busy`, for ever.
A volume that had rotted in the same place on all five did the same.

## What caused it

A node that lacked a volume sent the operator to another, on the assumption that some node had it. A directory of backups had no way to say that it lacked one.

## How it was fixed

The node asks its peers. If a majority has no sound copy, and no peer that answers has one, it sends all the rest and marks that volume as lacking. The directory keeps a note in its place, so a volume that is
absent with no note is still damage. `backup make`, `verify` and `refill` name what is lacking and exit 1, and the first backup after a refill is whole.

A state holds the volume that was open, and old states are pruned. So a directory whose newest state may have all that is left of a lost volume is not added to.

## What it cost

`POST /v1/backup` has one more byte before each volume, so `backup make` and the node must be of one version: otherwise it fails, and adds no backup. Old directories are read as before.
While a volume is lost, every nightly run exits 1 though it has made a backup. Neither `backup verify` nor `audit --deep` can recompute the balances, and `GET /v1/backup`, which promises all of history, still says `busy`.
