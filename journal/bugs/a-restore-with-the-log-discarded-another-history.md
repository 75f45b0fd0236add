# A restore with the log discarded another history

- Kind: lost data
- State: fixed
- Test: `consensus.TestALogIsNotResumedFromABackupOfAnotherHistory`, `consensus.TestALogIsResumedFromEveryBackupOfItsOwnHistory`

## How it showed

After a false `vouch`, one log held the only record of 40 payments. `backup restore --with-log` took a backup of the region's new history, and said that the node had kept its log. Its next start would have emptied that.

## What caused it

The command asked only whether the log went back as far as the backup.

## How it was fixed

It compares the log with the backup's trail, at the last entry that both have committed.

## What it cost

Nothing.
