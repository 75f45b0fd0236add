# A pulled stick lost both the old file and the new

- Kind: lost data
- State: fixed
- Test: `durable.TestAReplacedFileIsOldOrNewAtEveryStepAndThenNew`, `backup.TestABackupsStickMayBePulledAtAnyStep`, `drive.TestAStickThatIsPulledDuringALoadKeepsItsNotices`

## How it showed

A command replaced a file on a FAT stick and exited 0, and the stick was pulled. Neither version could be read: it might be a
backup, a signed draft, a member's key or a drive's notices.

## What caused it

On FAT a file's size and place are in its directory entry, which Linux fills in after a rename only when the file itself is
synced. We synced the directory alone, which freed the old file's clusters and left the entry naming them.

## How it was fixed

Every such write goes through `internal/sys/durable`. It holds the old file open, renames, syncs the directory and then the file under
its new name. A cut may still leave a new name with no content, so an empty file counts as never written. `disktest.Stick` models
the driver, and the tests cut before every step.

## What it cost

A few more syncs for each file, and each backup syncs the files that it finds. A stick that is pulled just as a backup is named
may hold an empty state; a restore then asks for that to be deleted, and the next backup deletes it unasked.
