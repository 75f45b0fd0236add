# A kill and then a pulled stick lost both versions of a file

- Kind: lost data
- State: fixed
- Test: `durable.TestAKillAndThenAPullNeverLoseBothVersions`, `home.TestARecoveryCopyOfTheKeysFileGoesWhenTheKeysAreNextEdited`

## How it showed

A review reasoned it out, and the model of Linux's FAT driver shows it. A command is killed after it has renamed a new file over an old one, and
before it has synced the file under that name. The stick is then pulled, and the name leads to freed clusters. No real stick has been tried.

## What caused it

Until that sync the directory entry describes the old file, which is held open so that its clusters are not freed. A kill closes it.
The new content has no entry at all by then.

## How it was fixed

Where there are no hard links, a whole copy of the new content is made durable as `NAME.recovery-copy-N` before the rename. It is removed only
once the file is durable, by that write or a later one. If the name itself is left damaged,
[readers take the copy](a-file-must-be-put-back-by-hand-after-a-kill-and-a-pull.md).

## What it cost

On FAT a replaced file is written twice, needs room for both copies, and takes about twice the syncs. A kill can leave the recovery copy in sight until the
file is next written. Elsewhere it costs one hard link, made and removed.
