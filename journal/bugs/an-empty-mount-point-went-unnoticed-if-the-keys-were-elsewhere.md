# An empty mount point went unnoticed if the office's keys were on another file system

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the day's fixes found it. With the office's directory on a stick, or under a `/home` of its own, `backup make` wrote to an empty mount point and [gave no warning](a-backup-to-an-empty-mount-point-did-not-say-so.md).
`courier load` had the same gap, and also counted that cargo as sailed, so that `load --new` left it out.

## What caused it

Both knew the computer's own disk only as the one that holds the charter.

## How it was fixed

They also count the file systems of `/` and of the user's home. The script is `unmounted_backup`.

## What it cost

Nothing. An empty mount point on yet another of the computer's file systems still cannot be told from a drive, unless that one [is in memory](an-empty-mount-point-in-memory-passed-for-a-drive.md).
