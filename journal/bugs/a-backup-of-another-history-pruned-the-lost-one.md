# A backup of another history pruned the only copy of the lost one

- Kind: lost data
- State: fixed
- Test: `backup.TestABackupOfAnotherHistoryIsRefusedThoughNoClosedVolumeDiffers`, `backup.TestBackupsGoOnWhileAVolumeGrowsAndCloses`

## How it showed

A tester backed up 40 local payments, and then put five old disks back. `backup make` refused only until the log had passed the backup's entry. Then it exited 0, and its second run deleted the only record of those payments.

## What caused it

It compared the lineage, the log entry and the closed volumes. A small region closes a volume once in months, so two histories that parted inside the open one looked alike.

## How it was fixed

The history of the new state must begin with every byte of the last one's. `backup make` hashes the last state's open volume, and as much of the new state's. If that volume has closed since, it reads the volume's file. If they differ, it adds no state and prunes nothing. No format changed, and old directories are checked too.

## What it cost

Each run hashes up to three volumes' worth more. A run that is refused after a volume has closed leaves the files that it fetched, which no state names. Two histories that differ only in what writes no history, such as an amendment, are not told apart.
